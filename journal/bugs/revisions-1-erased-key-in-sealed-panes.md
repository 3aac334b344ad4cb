# An open window keeps an erased key until its next revision

- **Found by** a model, testing the fixes.
- **How it showed.** A meter's record lay before the watermark, in a window that was still open. Ten seconds after `erase`, new subscribers still got its provisional row, from a view that is revised every 15 minutes.
  With a revision every second, the row left within seconds. It is what remains of rights-13, whose test has the record after the watermark.
- **Cause.** By the code, `ShardLeader::refresh` marks a revision with its round's `last_erasure`, though that round pulls only open panes. The sealed ones lose the record in a seal round, which may come later and makes no revision due.
- **Fix.** None: it is open.
- **Test.** `views/test_erased_keys_in_open_windows.py`.

# An open window keeps an erased key until its next revision

- **Found by** a model, testing the fixes.
- **How it showed.** A meter's record lay before the watermark, in a window that was still open. Ten seconds after `erase`, new subscribers still got its provisional row, from a view that is revised every 15 minutes.
  With a revision every second, the row left within seconds. It is what remains of rights-13, whose test has the record after the watermark.
- **Cause.** A revision claimed its round's last erasure, though that round pulls only open panes. The sealed ones lose the record in a seal round, which may come later and made no revision due.
  Open panes that a seal had taken over were left out in the same way.
- **Fix.** The planner says with each refresh which erasure all the set's panes have, and asks for another refresh once the sealed ones have caught up.
- **Cost.** At most one more refresh after an erasure. A new subscriber's first revision waits for it.
- **Test.** `views/test_erased_keys_in_open_windows.py`, which failed only at times, and the two tests `Decisions.ARevisionClaims...`, which fix the order.

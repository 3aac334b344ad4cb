# After a `VACUUM`, a restored roll-up saved no windows

- **Found by** a model, testing 0.5.0.
- **How it showed.** It logged "a newer writer has taken over" for good, and nothing expired.
- **Cause.** Saved windows bear the numbers of restatements, in their fence, heads and tokens. The restored clock went on from the last restatement that had changes, which was lower.
- **Fix.** The restored clock of a table with roll-ups goes on from the time of day, or from above every number in the backup. Clearing only the fence would have left rows whose tokens the next `VACUUM` takes for new.
- **Cost.** The history gains one change, of a microsecond at the watermark, which alters no final. So 0.5.0's nodes take it too.
- **Test.** test_a_restored_rollup_saves_its_windows_after_a_vacuum.

# After a restore, records well within the retention were `expired`

- **Found by** a model tester of the core. 0.3.0 does not have it: it is what the fix of [watermark-8](watermark-8-restored-table-refuses-records.md) left.
- **How it showed.** A roll-up of ten days was added to a table that had begun to delete, so its first window was never saved. After a backup and a restore, a resend for that window was `expired`, and `CALL restate` left its late records out.
- **Cause.** Every restored roll-up was taken to have saved the windows that retention had cut into.
- **Fix.** Only one is whose backup has such a window. The others begin as a new one does.
- **Cost.** A restore reads a roll-up's files twice, if they are of an earlier release: see [close-1](close-1-empty-saved-window-after-a-restore.md).
- **Test.** `test_a_window_that_was_never_saved_refuses_no_record_after_a_restore`, seen to fail.

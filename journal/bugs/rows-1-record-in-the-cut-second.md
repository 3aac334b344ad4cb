# A record in a window that retention had cut was shown by only one kind of read

- **Found by** comparing both kinds of read of a view of rows at the cutoff, before their release.
- **How it showed.** Retention removed a record of 10:00:01.25, and was then lengthened. A record of 10:00:01.5 was loaded afterwards. `SELECT meter FROM sags` had it. `SELECT * FROM sags`, subscribers and views on it did not.
  With a `TUMBLE` or `PREVIOUS` of the view's own, the same went for a whole cut window once the retention was set to `forever`.
- **Cause.** Records fall due by whole seconds, but the cutoff lay just after the last one that went. A read by windows leaves out the window that this cuts. A query without `window_status` is bound to the table, and guessed from the present retention whether any window could be cut.
- **Fix.** It has two parts.
  - While a table has a view of rows by the second, the cutoff goes on to the next whole second. All of that second was due already. The record of 10:00:01.5 is then `expired`, and the view equals its query.
  - A query that is bound to the table first asks the node's copy of the clock where the view's first whole window begins. So both kinds agree on any cutoff that [stands still](rows-4-cutoff-that-moves-under-a-read.md).
- **What stays.** A second can still be cut before the view is created, or by a hold that ends within it. The view then leaves that second out in every read, as any view does with a cut window.
- **Rejected.**
  - Rounding the cutoff on every table. A reading at 10:15:00 sharp would then take the window `(10:15, 10:30]` with it, none of whose records have gone.
  - Refusing the record at the partition, with the cutoff as it was. Another partition may hold a record of that second already.
  - Binding no query to a table with a retention. Most counts would be 25 to 45 times as slow.
  - Showing the cut window. Mergers, subscribers and publications all rely on a cut window never changing again.
- **Test.** `test_both_kinds_of_read_agree_where_retention_has_stopped`.

# Commands of 0.5.1 took a time for damaged data

- **Found by** running the commands of 0.5.1 against a finalized cluster. No release had it.
- **How it showed.** `watch` of a view with a `time` column said "a column's encoding is not valid". So did `backup`, `restore` and `unlock`, once a reference table had such a column.
- **Cause.** Only the tables' definitions were disguised for that release. A view's events and the whole catalog have values.
- **Fix.** Such a `watch` is refused with `0A000`. The whole catalog goes only to a program that reads its layout. The old `backup` and `restore` refused a finalized cluster anyway, so only `unlock` is lost.
- **Left.** An empty node of 0.5.1 that asks to join such a cluster aborts with that message, where it otherwise says that the cluster has been upgraded. It does not join either way.
- **Test.** `test_a_command_of_the_previous_release_is_told_what_it_cannot_read`.

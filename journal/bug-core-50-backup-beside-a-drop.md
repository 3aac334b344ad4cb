# A backup fails if a table or roll-up is dropped before its turn

- **Found by** a model tester who checked a record of requests. 0.3.0 has it too.
- **How it showed.** On a healthy cluster, `millrace backup` waited 6 s and ended with `the clock of table "scratch" has no majority`. It wrote no manifest.
- **Cause.** It takes the catalog once, and its router keeps to that, so a dropped table looks unreachable.
- **Fix.** None was tried. It would have to ask the catalog again, and leave the table out with all that depends on it.
- **Test.** `test_a_backup_outlasts_the_drop_of_a_later_table` is expected to fail.

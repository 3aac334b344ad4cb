# A backup failed if a table or roll-up was dropped before its turn

- **Found by** a model tester who checked a record of requests. 0.3.0 has it too.
- **How it showed.** On a healthy cluster, `millrace backup` waited 6 s and ended with `the clock of table "scratch" has no majority`. It wrote no manifest.
- **Cause.** It takes the catalog once, and its router keeps to that, so a dropped table looked unreachable.
- **Fix.** When a table fails, the backup asks for the catalog again. If that lacks the table's id, it says so and starts over from that catalog. Otherwise, or if the
  catalog cannot be had, the first error stands. Leaving the table out was weighed and not built: after a `DROP` and `CREATE` of one name, or a swap of roll-ups by
  `RENAME`, the backup would have had neither the old one nor the new.
- **Cost.** The wait for the dropped table remains, and all is copied again. The third such drop fails the backup, with `57014` and the true cause. The files of a table that
  was copied and then dropped take room until the backup's end.
- **Test.** test_a_backup_outlasts_the_drop_of_a_later_table and test_a_backup_holds_what_has_taken_the_place_of_a_dropped_table, which both failed before.

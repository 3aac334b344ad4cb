# A mended file's rows were late

- **Found by** a model that ran the scripts of earlier releases on 0.5.0.
- **How it showed.** A load stopped at an invalid row, beside a live feed. Of the mended file's 300,000 rows, 173,371 were set aside, and the final named no feed.
- **Cause.** A failed load without `--name` closed its feed. So did an interrupted one.
- **Fix.** It [leaves a stand-in open](../holds-on-every-table.md#a-failed-load-without-a-name), whose place a load of the mended file takes.
- **Cost.** A failed load that nobody repeats holds finals for `feed_timeout`. `test_a_load_that_fails_part_way_does_not_hold_finals` asked for the opposite, and is replaced.
- **Tests.** `test_finals_wait_for_a_failed_load_until_it_is_sent_whole`, `test_a_final_names_a_failed_load_that_is_not_sent_again` and `test_a_load_that_is_interrupted_beside_another_can_be_sent_again`.

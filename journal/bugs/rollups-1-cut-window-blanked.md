# A window with all its records lost the next customer's share

- **Found by** a model, testing 0.5.0.
- **How it showed.** `erase` with `before` at noon removed the meter's whole day, if that was older than the table's retention.
- **Cause.** It went by `now - retention`, and its rule then blanked the row that the restatement wrote.
- **Fix.** It goes by the clock's boundary, and never blanks a cut window. Once an upgrade is finalized, the old rules lapse and the windows are computed again.
- **Cost.** A call holds retention and waits for a restatement. An upgraded table with erasures gets one `VACUUM`, and its roll-ups by the key are saved again.
- **Test.** test_a_cut_window_with_all_its_records_keeps_the_later_share, and test_an_upgrade_gives_back_the_share_that_the_previous_release_took.

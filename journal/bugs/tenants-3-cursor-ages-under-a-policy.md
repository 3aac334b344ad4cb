# A subscriber with rare rows got no fresh cursor

- **Found by** a model tester that had not written the code.
- **How it showed.** Under a row policy, a subscriber had no row for longer than the retention, while others had. It was connected all along, and yet its resumption failed with `72000`. A `WHERE` or a join in SQL did the same. The missing renewals also told it that hidden rows exist.
- **Cause.** Finals without a passing row were dropped in the ports, after the sender had counted their cursors as given. So it saw no need to renew one.
- **Fix.** The sender itself leaves them out, and the ports' filter is deleted. A window that was left out no longer counts in `revision` either. A join drops rows behind the sender, so the stream around it gives a notice once its last cursor is a quarter of the retention old.
- **Test.** `test_a_cursor_is_renewed_while_only_others_have_rows`.

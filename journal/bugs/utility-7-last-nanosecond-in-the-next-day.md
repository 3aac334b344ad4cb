# A day's last nanosecond was billed in the next day

- **Found by** a model tester that had not written the code.
- **How it showed.** Totals stamped 23:59:59.999999999 moved to the next day, and one could become a duplicate of the reading at midnight.
- **Cause.** Times were rounded to the nearest microsecond, as in PostgreSQL.
- **Fix.** A load still rounds so, but never into the next second. Always rounding down would have changed the key of every second record with nanoseconds, and doubled them in a resend. The rule holds for every time column, so that Parquet, whose fields are decoded before they meet a column, agrees with CSV. `INSERT` has PostgreSQL's literals, and is unchanged.
- **Test.** `test_a_load_rounds_no_time_into_the_next_second` and `test_a_days_last_local_nanosecond_stays_in_that_day`.

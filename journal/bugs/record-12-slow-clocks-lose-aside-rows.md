# Rows set aside under slow clocks were deleted once the clocks were right

- **Found by** a model, testing 0.5.0.
- **How it showed.** Two of three clocks were 8 days slow for some seconds. The readings that came back `future` were gone from the aside table 40 s later.
- **Cause.** They were stamped with the cluster's time, which was already past the retention.
- **Fix.** A stamp is never before the watermark, which does not move back. On a table that has been idle for longer than its retention, that is no help.
- **Cost.** None.
- **Test.** test_rows_set_aside_under_slow_clocks_stay_for_the_retention.
- **Open in 0.5.1.** A partition's stamps never go back. So after a leap ahead has ended, new rows still get its time, and outstay the retention. `test_rows_set_aside_after_a_leap_get_the_right_time` is expected to fail.

# Rows set aside under slow clocks were deleted once the clocks were right

- **Found by** a model, testing 0.5.0.
- **How it showed.** Two of three clocks were 8 days slow for some seconds. The readings that came back `future` were gone from the aside table 40 s later.
  And after a leap ahead had ended, new rows still got its time, and outstayed the retention.
- **Cause.** They were stamped with the cluster's time, and a partition's stamps never go back.
- **Fix.** A stamp is never before the watermark, nor before the time that the table's clock would show had it not been set back. The stamps of a leap that has ended are skipped. See [wrong clocks](../wrong-clocks.md).
  A leap that saved records confirm is the cluster's time for all purposes, so its rows keep their stamps.
- **Cost.** A few bytes in each header and reading. It needs layout 7.
- **Test.** test_rows_set_aside_under_slow_clocks_stay_for_the_retention, the two tests `test_rows_set_aside_...` of `operations/test_wrong_clocks.py`, and those of `AsideStamps`.

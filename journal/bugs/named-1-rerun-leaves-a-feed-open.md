# Running a failed load again leaves its feed open, if another load of its path ran beside it (open)

- **Found by** a model tester of the fix of [drivers-70](drivers-70-overlapping-loads.md), which brought it.
- **How it showed.** The mended file loaded, and no finals came.
- **Cause.** The failed load had the name with `-2`, and the next takes the first name that is free.
- **Fix.** None was built. Closing the higher names too could close the feed of a load that failed with other rows, before those are sent again. The fix of drivers-70 stays, since without it rows turn `late`.
- **Cost.** None.
- **Test.** `test_a_load_that_failed_beside_another_is_taken_over` is expected to fail.

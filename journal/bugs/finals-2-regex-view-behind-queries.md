# An ordinary view with a pattern had its finals wait behind queries

- **Found by** a model tester of the fix for [access-12](access-12-slow-view-stops-finals.md), which brought it in.
- **How it showed.** Beside 24 analysts' scans, a view that matched lines of 150 bytes had its finals after 6 to 17 s.
- **Cause.** A search is charged its worst case, so the set exceeded its allowance. Slow sets ran on the workers for scans, where each step queued behind the queries'.
- **Fix.** Slow sets and views run on the urgent workers, after other views' finals, a few jobs at a time. Only while several of those have each run for a second do more go to the
  background, so that work without end cannot take every urgent worker.
- **Cost.** Such work now competes for processors with writes, until its view is dropped.
- **Test.** `test_the_finals_of_a_slow_view_do_not_wait_behind_queries`.

# keeper-5: a shorter retention made a healthy lake miss an erasure, and stop

A model tester found it, in 4 of 4 tables. An erasure waited for the hourly rewrite, the retention was shortened, and the records went first.

**Cause.** A lake's hold expires by event time, but its patience went by the wall clock alone.

**Fix.** The sender writes at once when a changed period has used up half of its hold. It looks every 5 s, and retention leaves it 20 s. A rewrite that takes longer than that still stops the lake, which says why.

**Test.** `test_a_shorter_retention_has_a_waiting_erasure_written_at_once` in `tests/publications/test_lake_archives.py`.

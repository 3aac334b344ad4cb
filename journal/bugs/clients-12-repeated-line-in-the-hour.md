# A repeated or swapped line in the hour that comes twice stored readings an hour late

**Found by** a model tester of the clients.

**How it showed.** With a zone, a night's quarter-hourly readings had the first 02:15 twice, or swapped with 02:30. The rest of the first pass was stored an hour
late, one reading twice, and the load exited with 0.

**Cause.** Each row's pass was guessed from the row before it: any time that did not rise began the second pass, and the row was sent at once.

**Fix.** Rows wait (`HeldRecords`) until their series has left the hour, and are then placed only on evidence (`RepeatedHour`):

| evidence | what it rules out |
|---|---|
| Two rising runs, each with two rows in the other's span, and at most half an hour across the turn | One repeated or misplaced row |
| Two runs that are evenly spaced, for two steps or more | The same, for hourly and half-hourly series, which have too few rows for the first |
| The whole input is in the order of time, and series take turns | Input in the order of its series that only looks so |

No series proves itself in input that is mostly out of order, since some are then in order by chance. The hour includes its end, which makes files of interval ends load whole.

Waiting rows keep their order, so outcomes, row numbers and progress work as before. Past 64 KiB they go to a file without a name. Holding only the doubtful rows was
rejected: later rows would have moved the progress past them.

**What failed.** The property test found two faults in the first version. A swap across the change let the order of the whole input put both rows of an hourly series
in one pass. And a series whose first row was 03:00 was taken for one with no other row in the hour.

**What cannot be told.** Two rows with one local time are taken in their order. An hourly row that is repeated where the other pass is missing is two readings to any
reader. So is a lone 03:00 that is the end of an interval.

**Cost.** A live pipe in local time is up to two hours late once a year, and finals wait for it. A series in the hour takes 48 bytes where it took 24, but only until its stretch
of input is settled. A series with one pass, which was stored as the first, is refused unless others place it.

Since then, [the pass must be stated](../stated-passes.md), and a live pipe waits for nothing.

**Tests.** `src/format/tests/repeated_hour_test.cpp`; `test_a_night_of_many_meters_loads_whole` and `test_a_pipe_is_waited_for_while_it_is_in_the_repeated_hour` in `tests/ingest/test_parsing.py`.

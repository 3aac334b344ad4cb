# A final lacked a load of history, or a second process's request, and named nobody

- **Found by** a model, as what [the design of holds](../writes-are-known-first.md) had left.
- **How it showed.** A `COPY` with a feed's name, or `millrace feed`, had sent only history when a live window closed, and then went on to rows of that window. Or two processes sent under one name, and one was silent for 3 s amid a request.
- **Cause.** A feed was named only from its first live row. A feed's own process was never named once it had gone, since a successor sends its records again.
- **Fix.** A load is named for as long as it has input to read: the clock knows a node's streams, and `millrace feed` says at its start that it may have live rows.
  A process that has gone is named until `feed_timeout` if the sender that passed it was already running at its last report. Every report has its sender's age, so that needed no new field.
- **Not chosen.** Naming every open feed that is behind. Between two separate requests no write is running, and a backfill that never closed its feed would mark all finals for good.
- **Cost.** One more commit at the clock for each `millrace feed`. Live finals name a backfill by that command unless it has `--resend`. A standby that was started beforehand has its predecessor named after a takeover.
- **A third case.** A stream that was told to begin while its node reached neither the clock nor a node that does was known only from its first row. Waiting for the clock would stop loads whose partitions have their majority. So any one partition now logs the sender first (`TellOfWrites`), as it would with rows.
  If none answers, `COPY` fails with `57P03` before its go-ahead, and an HTTP request gets its `100 Continue` and has every row unacknowledged, since a 503 must list the rows.
  A transaction's edit, and a statement of it that has no row, do the same.
- **Tests.** `test_and_from_its_start_while_it_is_a_stream` and the next in `tests/ingest/test_running_writes.py`, which fail without the fix, `test_a_stream_that_nobody_hears_of_writes_nothing`, which does too, and `TwoProcessesOfAFeed` in `src/partition/tests/timekeeper_test.cpp`.

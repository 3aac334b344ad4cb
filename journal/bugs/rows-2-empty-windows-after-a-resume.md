# Empty windows kept a publication's changes back for a minute

- **Found by** the first fault run with a view of rows that joins `PREVIOUS`. An erasure reached its Kafka topic after 59.4 s, where other views' changes took up to 7 s. The rows were right.
- **Cause.** After a resume nobody knows which windows the subscriber has, so each that a change may have emptied is sent. With windows of a second, that is 3,600 for a late record and a `within` of an hour, and up to 10,000 for each read.
  Each took a job to render it, and two more in a topic's sink or one in a webhook's. On a busy node, every job waits for a processor twice.
- **Fix.** A restated window without rows is rendered on the event loop, and the sinks take it there too. After a resume, 80 scattered deletions reached a topic in 2.1 s against 16.4 s, and one erasure in 0.2 s against 1.2 s. These are single runs on a busy host.
  `test_empty_restated_windows_wait_for_no_worker` counts 2,001 renderings without it. No test counts the sinks' jobs.
- **Second fix.** Before it sends more than 16 windows that may be empty, a view of rows asks the [change logs](policies-resuming-tells-of-hidden-changes.md) which windows have had a record come or go. It leaves out the others.
  `test_the_empty_windows_within_reach_of_a_change_are_not_sent` gets two messages, where it got 1,000.
- **Not built.** A publication could be told of all empty stretches at once, as it is of those beyond 10,000 windows. But the sender then doubts all earlier windows, and reads their later changes from the table.
- **What stays.** The change logs keep a minute. A subscriber with an older cursor still gets those messages. Fewer would need a new type of message, or a record of which seconds have rows.

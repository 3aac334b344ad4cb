# The fault run on real processes

The simulation leaves out the real runtime, the sockets and HTTP, and its model was written beside the code. The fault
run's checker was written from the promises and the manual, without reading the source.

## Decisions

- **Judge against the table as it is at the end.** A request that times out may or may not have saved its rows. The last
  read settles each such row, so finals are compared exactly. A row that `restate` may have moved is optional, and
  between the two bounds only a group's count is judged.
- **Proxies, not network namespaces,** so that no root is needed. A proxy learns which node calls from the socket's
  owner. A cut holds bytes back and may deliver them late.
- **A clock shim of our own.** With libfaketime 0.9.10 preloaded, a node hangs before its first log line.
- **One dense meter.** At 500 records a second over ten partitions, 100 s wrote no component, so there was none to damage.
- **Deadlines fail a run only under a flag,** since a loaded machine can miss them by itself.

## Runs

31 runs on 3 to 6 nodes, several at a time on a loaded machine, on successive commits up to 8683de7: 186 minutes of
faults in all, the longest run 10 minutes. 2,056 faults, 15.5 million acknowledged records, 94,842 finals compared.
No saved record was lost, and no final was wrong, repeated or missing. Seven runs failed, for five causes:

| violation | fault | afterwards |
|---|---|---|
| Finals stalled until the fault ended, up to 8.7 s | One link cut one way | Calls are routed around it: [partial cuts](partial-cuts.md) |
| The same, up to 6.6 s | One node that hears nothing | Not seen since that change. Its cause was not isolated |
| An HTTP write was refused after 5.5 s | No way to the table clock | Rows and progress share one deadline |
| A read of a view was refused after up to 13.2 s | No majority | It has a deadline of its own |
| Progress 4 s in the past got 400, "ahead of the cluster's clock" | Two mute nodes, as they healed | Refused for good only if every clock agrees |

Seeds 31, 32, 51 and 82 passed after the fixes. 13, 42 and 72 were not run again, and 14 had other faults by then. A seed
does not fix the threads' timing, so one pass is weak evidence.

Of two planted bugs tried, `trust-an-old-disk` was caught within a minute, with 8,940 records lost.
`read-without-confirming` was not caught in 90 s.

## Wrong guesses

- The checker first required every sliding window that holds an acknowledged record to show in a view. A window is
  promised only from when the feeds' event time is within one slide of its end, and that is now the rule.
- Paused nodes once answered. The shell that had started the run had exited, and the kernel wakes the stopped members
  of an orphaned process group. Start a background run with `setsid`.

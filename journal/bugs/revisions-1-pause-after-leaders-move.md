# Revisions stood still for a minute after leaders had moved (open)

- **Found by** a model, checking a record of clients under faults against the promises.
- **How it shows.** In two runs, a subscriber under `emit=all` got no revision for about 60 s. In one, its open windows kept an erased key for that long. Finals were right.
- **Cause.** Unknown. By a guess, the shards' `open_series` differ until a leader unites the panes of partitions that it gained one by one, which takes a minute. The combiner would then drop every revision, by the fix of [regroup-2](regroup-2-shards-halve-a-move.md).
- **Fix.** None. About 100 faults that were aimed at it did not repeat it.
- **Test.** None.

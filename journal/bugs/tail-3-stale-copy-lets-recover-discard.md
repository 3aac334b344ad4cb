# One stale copy was enough for `recover` to discard the full ones

- **Found by** a model tester of the fix of [apart-1](apart-1-recover-discards-every-copy.md), which missed it. 0.3.0 has it too.
- **How it showed.** With the survivor gone, the partition went on from a replica that had been down, and lacked records that the two stopped ones had.
- **Cause.** Any copy with entries passed for one that had gone on.
- **Fix.** The group must have a leader, or a copy with a later loss than the stopped ones.
- **Cost.** A group that has no leader, and whose replica stopped with no loss accepted, needs its other nodes started or that one restarted.
- **Test.** `test_stopped_replicas_are_not_discarded_for_a_stale_one`, seen to fail.

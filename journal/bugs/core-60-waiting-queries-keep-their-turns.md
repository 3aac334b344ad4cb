# Queries that wait for a leader keep their turns (open)

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** Two partitions of ten had no majority, and 64 clients counted the table through one node. A lookup in a sound partition took 23 s there, and 48 refusals took over 10 s.
- **Cause.** A query holds one of its node's 16 turns for the 6 s in which it looks for a leader, and each starts those when it is let in.
- **Fix.** None was built. Two were weighed. Giving the turn up while waiting would let up to 1,000 queries start at once when the partition returns, and turns bound memory.
  Counting the time in the queue would fail the queries of a merely busy node at every failover.
- **Cost.** None.
- **Test.** `test_many_reads_without_a_majority_are_refused_in_time` is expected to fail.

# A large join fails after 24 s, and names the wrong table (open)

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** A sound table was joined on its key with over 16 MiB of one that lacked a majority. The `57P03` came after 24 s, not 10, and named the sound one.
- **Cause.** The leader reads the other table's partition itself, and gives up after 6 s. The coordinator takes that for a failure of the leader, and tries three times more.
- **Fix.** None was built. Passing the leader's error on at once would fail the joins of a leader that is merely half cut off, which the retries are for. The coordinator would have to ask that partition itself.
- **Cost.** None.
- **Test.** `test_a_large_join_names_the_table_that_lacks_a_majority` is expected to fail.

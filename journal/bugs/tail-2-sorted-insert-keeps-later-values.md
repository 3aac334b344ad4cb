# `INSERT ... SELECT ... ORDER BY` could keep a key's later row

- **Found by** a model tester of the fix of [end-1](end-1-insert-select-became-slow.md), which brought it back. 0.3.0 has it too.
- **How it showed.** In 4 of 42 statements, about 100 keys kept their second values.
- **Cause.** Every query's rows were taken to have no order.
- **Fix.** Sorted rows are written one part at a time, as listed ones are.
- **Cost.** That of [end-1](end-1-insert-select-became-slow.md), for a sorted query.
- **Test.** `test_when_a_leader_is_lost[insert_sorted]`, seen to fail.

# `DROP TABLE` ended in `57P03` if `recover` had given up all of the table's nodes

- **Found by** a model tester of the fix of [paused-14](paused-14-changes-wait-for-nodes-given-up.md), which had left this.
- **How it showed.** Each try took 8 s, though the change was made.
- **Cause.** Whether enough had heard was asked only after an answer, and none came.
- **Fix.** It is asked at the start too.
- **Cost.** None.
- **Test.** `test_nor_does_the_drop_of_a_table_that_was_wholly_on_those`, seen to fail.

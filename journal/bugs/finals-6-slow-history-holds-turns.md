# Subscribers that caught up with one slow view held up other views

- **Found by** a model tester of the fix for [access-12](access-12-slow-view-stops-finals.md).
- **How it showed.** With 16 of them on a node, another table's view that has no panes got its finals 20 s late.
- **Cause.** Each held one of the node's few turns for history for 4 s, though all waited for the same read.
- **Fix.** The time, now 3 s, counts from the start of that read, so those who come later give their turns back at once.
- **Cost.** None. Slow reads of different views, or from different places, still hold a turn for 3 s each.
- **Test.** `test_those_who_wait_for_a_slow_history_hold_up_no_other`.

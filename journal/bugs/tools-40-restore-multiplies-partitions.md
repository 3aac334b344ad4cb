# A restore gave each roll-up 64 partitions in place of one

- **Found by** a model tester of the operator's tools.
- **How it showed.** With 150 roll-ups, 498 replicas became 28,848. Nodes passed their `--memory`, and the cluster never became healthy.
- **Cause.** The cluster places a table that a command creates, and the restore gave no count, so it got the default.
- **Fix.** It gives the count that a new roll-up has. The cluster still chooses the nodes, which need not be those of the table's own partitions.
- **Cost.** None.
- **Test.** `test_a_restored_rollup_has_as_many_partitions_as_before`, which was seen to fail first.

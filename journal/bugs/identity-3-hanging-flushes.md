# A node whose flushes hung kept leading, and stopped its tables' writes

- **Found by** a model tester of failing nodes.
- **How it showed.** Every sync of a component blocked on one node, while its log worked. No write was acknowledged once its memory was full.
- **Cause.** Only flushes that had failed made a node unfit to lead. A manifest that could not be written was tried for ever within one flush, and did not count either.
- **Fix.** A node is also unfit if its memory is full while one step of any flush has taken 5 s. It stays so until that step ends, even if handing over has freed some memory, or leadership
  would go back and forth. The time is each tree's own, since others may go on flushing.
- **Cost.** A node that is so overloaded hands over too, if another replica is fit.
- **Test.** `Stuck` in `tree_test.cpp`, which failed without the fix, and test_hanging_flushes_on_one_node_stop_no_writes.

# Stopping a node with an open transaction held finals for 30 s

**Found by** a model's review of the fixes to the watermark.

**How it showed.** A node got SIGTERM while one of its sessions had written in a transaction for over two seconds. The table's watermark stood still for 30 s.

**Cause.** The clock waits that long for a silent node with a long request, which may only have paused.

**Fix.** A node that is told to stop says so to the clocks for which it has requests under way. They then wait 3 s, in which the client can begin again elsewhere.
A broken link is not taken for the same sign, since a cut breaks it too. So after `kill -9` the wait is still 30 s.

**Cost.** With requests under way and no clock to answer, stopping takes up to 3 s.

**Test.** `test_a_stopped_node_does_not_leave_its_transactions_holding`, which failed before.

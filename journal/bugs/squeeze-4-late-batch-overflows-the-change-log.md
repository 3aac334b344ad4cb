# squeeze-4: a late batch made first finals wait

A model tester found it on commit 6ac57f47. After a resend of 3.4M late readings under 450 views, finals took up to 17.5 s. On 872ca93f they took 13.1 s, and 444M stored records were scanned.

**Cause.** Nothing tied the change logs to their readers. The batch overflowed them between two pulls, its time turned stale, and a set seals nothing while it owes stale time.

**Fix.** A leader knows which of its changes the mergers may lack, forgets those last, and has the mergers pull once there are many. Late requests wait meanwhile. [Paying for changes](../paying-for-changes.md) has the design and the figures.

**Tests.** `LateBatch.*` in `src/window/tests/change_costs_test.cpp`. One of them is the control: without the calls, the same batch is read again from the table.

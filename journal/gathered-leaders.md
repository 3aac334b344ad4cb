# One leader for each set of replicas

**Problem.** A record cost 950 ns on six nodes, 554 of them on the loop. Every request went to six leaders, and brought each of 64 partitions 58 rows.

A prototype took a record from 460 ns to about 310 on six nodes, and from 1,330 to about 700 on forty with one group and leader a set. It was first held back, because the loss of such a leader [stopped writes for 5.0 s, against 2.2](takeover.md), on four cores that compilers shared.

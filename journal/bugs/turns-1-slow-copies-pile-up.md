# On a slow machine, many `COPY`s into a wide table passed `--memory`

- **Found by** CI, on a machine about half as fast as ours.
- **How it showed.** 100 `COPY`s into 900 columns took a node to 257 MiB of 256. With three nodes on one or two cores, four of six runs passed the limit, by up to 132 MiB.
- **Cause.** [A turn](../memory-of-many.md) stopped counting after a second, for the sake of idle clients. On a slow node every turn takes longer than that, so seven more began each second, which made all slower still.
- **Fix.** Slow turns go on counting while the node really uses three quarters of its memory. Their table can still have one turn that is not slow. The same runs on one core peak at 194 to 202 MiB.
- **Not chosen.** A longer lapse only moves the speed at which it happens. Counting slow turns always would let seven idle uploads slow down every wide table. Letting turns lapse only while none ends fails when flushes hold up all of them.
- **Cost.** On a node that is short of memory, slow writes to a wide table let others in only one at a time. One more still begins each second if none ends.
- **Test.** `MemoryTurnsTest.SlowOnesCountWhileMemoryIsShortYetTheirTableGoesOn`, and `test_many_copies_at_once_into_a_wide_table[100]` on one core, both seen to fail.

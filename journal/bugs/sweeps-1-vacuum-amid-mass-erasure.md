# A VACUUM starved while another client kept erasing

- **Found by** a model, testing [sweeps that begin by themselves](tryb-2-rules-fill-the-memory.md), which made it worse.
- **How it showed.** Nodes had 128 MiB, 12M records and 104 partitions, and a client erased 500 keys every 50 ms. `VACUUM` had not ended after 70 s, against 8 and 11 s before that fix. With 256 MiB and four partitions it took 3 and 7 s. No answer was wrong.
- **Cause,** by reading. A partition refuses the `VACUUM`'s sweep while another runs, and the next one begins by itself before the `VACUUM` asks again.
- **Fix.** The `VACUUM`'s sweep waits in the partition, and no other begins by itself meanwhile. Erasures go on while it waits.
- **Test.** ManyErasures.AVacuumGetsItsTurnWhileSweepsBeginByThemselves. Its first form passed without the fix, since short sweeps leave gaps, so it slows the disks.

# A restore was refused though the nodes had room

- **Found by** a model, checking the fix of [keeper-5](keeper-5-restore-without-room.md) against 0.5.0.
- **How it showed.** That fix refused empty partitions beyond a fifth of `--memory`, as `CREATE TABLE` does. 0.5.0 restores twice as many within its memory. These are its peaks on nodes of 128 MiB:

  | partitions | of 3 columns | of 902 columns |
  |---|---|---|
  | Just over the fifth | 86 MiB with 1,536 | 77 MiB with 110 |
  | The last that fit | 124 MiB with 3,328 | 115 MiB with 275 |
  | The first that did not | 130 MiB with 3,584 | 129 MiB with 330 |

- **Cause.** The fifth leaves room for work, which is right for a user who can choose fewer partitions. A restore cannot.
- **Fix.** The command refuses only what would pass `--memory` while empty: 48 MiB, and 23 KiB for each replica with 256 bytes for each column. For those two tables that is from about 3,400 and 330 partitions on.
  It now does so before it copies anything. Nodes of 0.5.0 apply the same log, so the nodes' own check could not have been given another limit.
- **Cost.** A cluster that is filled nearly so far has little memory for its work, as in 0.5.0. The command of 0.5.0 is not checked.
- **Test.** test_a_restore_needs_room_for_its_partitions.

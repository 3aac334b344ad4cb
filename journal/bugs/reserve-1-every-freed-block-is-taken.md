# A program that takes every freed block keeps records from expiring (open)

- **Found by** running nodes on a small ext4, beside a program that allocated all free room every 50 ms. [The reserve's entry](../allocated-reserve.md) has the figures.
- **How it shows.** The nodes start, answer reads and audit a `DROP`. But roll-ups cannot save their windows, so the records under them outlast their retention until that program is stopped.
- **Cause.** Flushes and manifests are new files. They get their room when a piece of the reserve is deleted, and the other program can take the piece first.
- **Why there is no fix yet.** Every such file would have to be written in place, in a piece that is renamed for it. The other program would then still take whatever retention freed.
- **Test.** `test_records_expire_though_every_freed_block_is_taken` is expected to fail.

# Compressed uploads waited for one another

**Found by** a model tester of the fixes.

**How it showed.** 40 senders of 1.8 MB each stood still for 30 s on a node with 512 MiB. Holding input for its checksum had caused it.

**Cause.** The first MiB of held input was charged piece by piece, so each sender waited for more while it held some.

**Fix.** Only 64 KiB stay in memory, as part of the stream's own share, and the rest goes to the file. Rows that wait in the repeated hour do likewise.

**Cost.** More compressed bodies pass through a file.

**Tests.** `test_compressed_uploads_do_not_wait_for_one_another`.

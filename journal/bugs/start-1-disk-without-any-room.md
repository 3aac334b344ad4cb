# A node does not start on a disk without any room

- **Found by** a model, testing the operator's tools.
- **How it shows.** The node exits with "No space left on device", so retention cannot free the disk. Some room must be made by hand.
- **Cause.** A start begins a new segment of the log, since the last may end in a torn frame. The reserve is only room that the node leaves free, so another program can take it.
- **Fix.** The room for four starts is [allocated beforehand](../allocated-reserve.md), and the first segment is written in it.
- **Without `fallocate`** a node still had no reserve. It now writes those files out, with fixed pseudo-random contents, since zeros may be compressed away. A file whose contents differ was being put to use, and is made again. A log segment and an audit segment both end at their first bad checksum, so the rest does no harm.
  That is tested with a shim, and not on ZFS, which writes nothing in place. There a start rests on the pieces that are deleted to make room.
  Two tests had used such a file system to get nodes without a reserve, and one of them then failed. Their shim now refuses the allocation for lack of room, and their checks are unchanged.
- **Test.** `limits/test_start_on_a_full_disk.py` and `limits/test_really_full_disks.py`. The first one's shim failed every write that lengthened a file. It now goes by allocated blocks, as a file system does, and also reports no free room.

# One failed disk call ended the node

- **Found by** a model, testing 0.5.0.
- **How it showed.** A node exited when it once failed to list a folder. With half the calls of each kind failing in turn, it also did for `open`, `stat`, `statvfs`, `mkdir` and `pwrite`, and when the log's segments were deleted.
- **Cause.** Trees and small groups are opened while the catalog is followed or an entry applied, where an error ends the node. The log took every error for a failed sync. The task of the gauges caught nothing.
- **Fix.** A tree or small group that cannot be opened counts as damaged, and is rebuilt. Small groups make their folder when they first write. The log tries a frame again, unless the device has failed a write or a sync.
- **Cost.** A passing error can cost a replica's rebuild, and if it hits all three they wait for a restart. A node whose log cannot be written stays up for 5 minutes, as one whose disk hangs.
- **Test.** `tests/recovery/test_failing_disk_calls.py`.

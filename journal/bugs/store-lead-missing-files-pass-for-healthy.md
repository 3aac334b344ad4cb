# `status --wait` returned for a disk that lacked files

- **Found by** a model tester of the storage, by reading the code.
- **How it showed.** A node whose components had been deleted was healthy after a restart, so the next disk could be replaced while it was no copy.
- **Cause.** Nothing looked for a manifest's files until they were read, and a rebuild fetched only the one that had been missed.
- **Fix.** A tree looks for all its files as it opens. It marks each missing one, and is rebuilt before it counts.
- **Cost.** One `stat` for each component at start.
- **Test.** test_a_disk_that_lacks_files_is_healthy_only_once_it_has_them_again.

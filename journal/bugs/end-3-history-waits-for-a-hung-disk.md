# Reads of a view's history wait for a node whose disk hangs (open)

- **Found by** a model tester of the fix of [core-72](core-72-finals-wait-for-a-hung-disk.md).
- **How it showed.** A read, or a subscriber that was catching up, waited for the whole hang of 30 s if it had begun in the first 2 s.
- **Cause.** That fix leaves out a reader's own pulls.
- **Fix.** None was built. Such a pull has 4 s of patience from its start, so ending it would fail long reads beside a disk that is merely slow.
- **Cost.** None.
- **Test.** The case of a view in `test_a_scan_leaves_a_node_whose_disk_hangs`, an expected failure.

# On full disks, reading a new view waited for room

- **Found by** a model tester of the operator's tools.
- **How it showed.** With under 128 MiB free on all nodes, a view that was new, or any after an upgrade, gave neither rows nor an error in 60 s.
- **Cause.** The first shard's merger gave out a layout only once it was logged, and a full log takes no entry.
- **Fix.** It gives the layout out at once, and logs it when it can. Only speed depends on shards agreeing on a layout.
- **Cost.** If that merger fails first, its successor may plan other sets, which read a window's length of records.
- **Test.** `test_a_new_view_can_be_read` in `limits/test_full_disks_and_retention.py`.

# A restore took small nodes past `--memory`

- **Found by** a model, testing 0.5.0.
- **How it showed.** 40 empty tables of 160 partitions took nodes of 128 MiB to 190. A slow restore beside 80 MB of reference tables took nodes of 512 MiB to 700 (keeper-7).
- **Cause.** Only statements' changes were checked for room. And each partition that was being fetched asked for the whole catalog every 5 s.
- **Fix.** A restore's tables are checked, at first as a statement's are, and [now by what they really take](keeper-9-restore-refused-with-room.md). It looks for moves once for a table, in the catalog without reference tables.
  The command adds the backup's views and reference tables to the cluster's before it copies anything. A check by the nodes would fail in the last steps, and would keep out for good what earlier releases allowed.
  At first the views' plans had to fit the limit of `CREATE`. That refused views which the nodes can run, and all the records with them, though a backup restores into a cluster of any size. A node leaves out the views that it cannot run, so now they are refused only if the cluster's own could stop.
- **Cost.** A restore with too many partitions is refused until the nodes have more memory. A backup that is past a fixed limit by itself goes only into a cluster that has nothing of that kind.
- **Test.** test_a_restore_needs_room_for_its_partitions, test_smaller_nodes_take_any_views_unless_their_own_could_stop and RoomToRestore. keeper-7 is a figure of memory, and has none.

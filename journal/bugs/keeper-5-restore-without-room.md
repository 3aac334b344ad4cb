# A restore took small nodes past `--memory`

- **Found by** a model, testing 0.5.0.
- **How it showed.** 40 empty tables of 160 partitions took nodes of 128 MiB to 190. A slow restore beside 80 MB of reference tables took nodes of 512 MiB to 700 (keeper-7).
- **Cause.** Only statements' changes were checked for room. And each partition that was being fetched asked for the whole catalog every 5 s.
- **Fix.** A restore's tables are checked as a statement's are. It looks for moves once for a table, in the catalog without reference tables.
- **Cost.** Such a restore is refused until the nodes have more memory. Reference tables and views stay unchecked, since earlier releases allowed more than any cluster can now be given.
- **Test.** test_a_restore_needs_room_for_its_partitions. The second is a figure of memory, and has none.
- **Open in 0.5.1.** `test_a_restore_needs_room_for_its_views` is expected to fail. The limit on reference tables has no test.

# A restore of a wide table took nodes past their memory

- **Found by** a model tester of the operator's tools.
- **How it showed.** With 1,000 columns that were mostly NULL, a restore took nodes to 230 MiB of 128. A feed of the same records did not. 0.3.0 does the same.
- **Cause.** A node let writes in by the size of their frames, where a NULL takes next to nothing. Unpacked, it takes its column's width. A restore sends many batches at once, and all were let in.
- **Fix.** A row also counts for its width beyond 256 bytes, whoever sends it. The test's nodes now peak at 56 MiB, from 186 and 197.
- **Cost.** Fewer writes to a wide table are worked on at once. One request is still let in whatever its size.
- **Test.** `test_a_restore_of_a_wide_table`, seen to fail.

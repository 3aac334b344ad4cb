# A merge of repeated documents took 3.7 times the memory

- **Found by** a model tester of storage.
- **How it showed.** Merging 50 components of 100 `jsonb` documents took 940 MiB of 256.
- **Cause.** A block's length assumes that equal values share an entry, but a document that was stored as fields was put together anew for each row.
  And a merge took 64 inputs whatever the node's memory.
- **Fix.** Equal documents share an entry again when they are decoded, also from old files. A merge takes as many inputs as fit in a seventh of `--memory`.
- **Cost.** A hash for each document that is read whole. Under about 1 GiB, the records of a table with text may be merged twice.
- **Test.** `test_a_merge_of_repeated_documents`.

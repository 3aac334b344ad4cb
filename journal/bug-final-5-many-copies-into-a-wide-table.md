# Many `COPY`s at once into a wide table take a node past its memory (open)

- **Found by** a model tester of the fix of [begun-1](bug-begun-1-copy-into-a-wide-table.md). 0.3.0 reaches 864 MiB.
- **How it showed.** Sixteen of 63 KB each, into 900 columns, reached 359 MiB of 256. All rows were saved.
- **Cause.** By the code, each has eight parts of 1 MiB of NULLs under way, and widening a part does not wait for memory.
- **Fix.** None was tried.
- **Cost.** None.
- **Test.** `test_many_copies_at_once_into_a_wide_table`, an expected failure.

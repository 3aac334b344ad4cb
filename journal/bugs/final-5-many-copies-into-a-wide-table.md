# Many `COPY`s at once into a wide table took a node past its memory

- **Found by** a model tester of the fix of [begun-1](begun-1-copy-into-a-wide-table.md). 0.3.0 reaches 864 MiB.
- **How it showed.** Sixteen of 63 KB each, into 900 columns, reached 359 MiB of 256. All rows were saved.
- **Cause.** Each had eight parts of 1 MiB of NULLs under way.
- **Fix.** That of [final-1](final-1-copy-keeps-the-second-values.md): one at a time. The same load reaches 159 MiB. Widening a part still does not wait for memory, so several times as many at once would pass the limit.
- **Cost.** As there.
- **Test.** `test_many_copies_at_once_into_a_wide_table`, seen to fail.
- **The rest.** A hundred at once reached 446 to 519 MiB. Batches for wide tables now take turns, and are smaller on a crowded node: 200 MiB. See [the design](../memory-of-many.md). That case of the test was seen to fail.

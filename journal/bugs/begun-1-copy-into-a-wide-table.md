# A `COPY` of a few columns into a wide table took nodes past their memory

- **Found by** a model tester of the fix of [after-3](after-3-uploads-to-a-wide-table.md). 0.3.0 has it too.
- **How it showed.** 578 KB into 900 columns reached 660 MiB of 256, and 100,000 rows ended in `57P03`.
- **Cause.** The reader bounds a batch by the listed columns, and the others were then added as NULLs, each with its width.
- **Fix.** The rows are widened and written in parts, of 1 MiB of such NULLs.
- **Cost.** Smaller writes for such a `COPY`.
- **Test.** `test_a_copy_of_a_few_columns_into_a_wide_table`, seen to fail.

# A text expression over wide rows took nodes to 3.5 times their memory

- **Found by** a model tester of SQL.
- **How it showed.** `upper(code || ': ' || body) LIKE ...` over texts of 30 KB took 913 MiB of 256.
- **Cause.** Each call could compute 256 MiB for a batch, and nothing counted it.
- **Fix.** Computed strings are counted as they are made. An evaluation that passes 4 MiB starts again with fewer rows. Where the results themselves are long,
  a sample of 32 rows says how to cut the operator's input. What still passes 8 MiB draws on an eighth of `--memory`, or fails with `53200`.
  Trying an operator again with fewer rows would not do, since it may have changed its groups by then.
- **Cost.** 32 more rows are computed for each batch from which strings are made, and up to 4 MiB in vain for each cut.
- **Test.** `test_a_text_expression_over_wide_rows`.

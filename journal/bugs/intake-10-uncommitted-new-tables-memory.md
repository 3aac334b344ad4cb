# Uncommitted `CREATE TABLE AS` took a node to twice `--memory`

- **Found by** a model, testing 0.5.0.
- **How it showed.** 30 open transactions reached 590 MiB of 256.
- **Cause.** A draft charged the rows of a replaced table, but not those of a new one.
- **Fix.** It charges both. The same load reaches 95 MiB.
- **Cost.** Those that do not fit get `53200`.
- **Test.** `test_uncommitted_new_tables`, seen to fail on 0.5.0.

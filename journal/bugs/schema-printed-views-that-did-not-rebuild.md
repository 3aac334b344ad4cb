# `millrace schema` printed two kinds of view that it could not rebuild

- **Found by** reading the script of a cluster that had one of everything, and of one that was upgraded from 0.5.1.
- **How it showed.** `CREATE RECURSIVE VIEW v (n) AS ... FROM v` was printed as a plain `CREATE VIEW`, which fails, or reads another relation named `v`. A view of 0.5.1 with `AS_OF` beside a window that is closed on the right was printed as it was written, which is now refused.
- **Cause.** The script copies the text after `AS`. The word `RECURSIVE` is before that, and the old text has no side.
- **Fix.** It prints the `WITH RECURSIVE` that the statement stands for, and gives each `AS_OF` of an earlier release `closed => 'left'`.
- **Test.** `clients/test_schema_command.py`.

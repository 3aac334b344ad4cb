# Uploads to a wide table take small nodes past their memory (open)

- **Found by** a model tester of the fixes.
- **How it showed.** Four uploads at once, each of 10,000 short lines, went to a table with 1,000 more columns that they left NULL. Nodes of 128 MiB peaked at 117 to 233 MiB if the rows were late,
  and at 102 to 146 if not. The fix of [tools-38](bug-tools-38-restore-of-a-wide-table.md) neither brought nor cured it.
- **Cause.** By reading: a leader that has any room lets in a request of any size, and unpacks it whole.
- **Fix.** Not tried.
- **Cost.** None.
- **Test.** `test_uploads_to_a_wide_table` is expected to fail, and does in most runs.

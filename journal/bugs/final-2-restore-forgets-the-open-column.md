# A restore forgot which column was open for a late record

- **Found by** a model tester of the latest fixes.
- **How it showed.** The same `ALTER`s and `CALL restate` gave other rows on a restored cluster than on the original.
- **Cause.** That of [tools-60](tools-60-restore-forgets-the-conventions.md): a restored record was stamped with the column that was open at the restore.
- **Fix.** The same. Another attempt marked restored records as unknown, which mended one of the two cases and not the other.
- **Cost.** None.
- **Test.** `test_a_restore_keeps_which_column_was_open_for_a_late_record`, seen to fail.

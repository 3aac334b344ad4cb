# After a restore, a restatement left a column that was added since NULL

- **Found by** a model tester of the operator's tools. It is what [tools-50](tools-50-restated-after-a-restore.md) left.
- **How it showed.** A late record's `1.500` and its time without an offset stayed in the open column, where the original cluster moved them.
- **Cause.** A backup left out how each record had been read.
- **Fix.** It keeps that in the place of the raw text, as the table does, and a restore stores it as it is.
- **Cost.** The backup's files of records set aside are a little larger. Those of earlier releases have NULL there, and mean what they did.
- **Test.** `test_a_late_record_keeps_its_meaning_through_a_restore`. Its second case expected the NULL, and was seen to fail once it expected the value.

# A record that a load had accepted was too large for SQL

- **Found by** a model, testing the fixes.
- **How it showed.** After a load of 800 kB of compact JSON, `UPDATE t SET note = 'checked'` and `INSERT INTO archive TABLE t` failed with `54000`. Both work in 0.5.0.
- **Cause.** Loads measure their input, and statements what is stored. `jsonb` is stored with a space after each comma and colon, here 1.2 MB.
- **Fix.** Statements do not count those spaces.
- **Cost.** The export of such a record has the spaces, and is too long to load. Numbers that are stored with more digits than they were written with still count in full.
- **Test.** test_a_loaded_record_that_grew_by_its_spaces_can_be_changed_and_copied, seen to fail without the fix.

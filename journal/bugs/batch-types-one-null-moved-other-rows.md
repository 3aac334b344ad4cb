# One NULL in a batch moved the times of other rows

- **Found by** a model, testing drivers. 0.5.0 has it too.
- **How it showed.** psycopg's `executemany` with `%s AT TIME ZONE`, given naive datetimes and one `None`, stored 199 of 200 times two hours off.
- **Cause.** Executes joined a batch if their texts were equal. A driver prepares one text once for each set of types, and the batch read all rows by the first set.
- **Fix.** They join only if their parameters are read alike. A batch whose rows alternate between types that the server resolves differently is therefore several statements, and slower.
- **That was too strict,** as a model found, testing the fix. psycopg types an integer by its size, so 10,000 rows of random integers below 60,000 took 11 s in place of 0.3, and floats with a tenth of `None` 5 s.
  A number is bound by its own type, so all kinds of numbers now count as alike. `test_numbers_of_any_types_share_a_batch` shows it.
- **Test.** `test_a_null_in_a_batch_moves_no_other_rows_time`, seen to fail without the fix.

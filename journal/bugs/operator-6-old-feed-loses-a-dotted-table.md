# After finalizing, 0.5.1's `feed` could not find a table whose name has a dot

- **Found by** a model, testing real nodes.
- **How it showed.** It failed with `stream table does not exist`.
- **Cause.** Finalizing quotes such keys, and that program looks a name up as it was typed.
- **Fix.** The catalog that such a program is shown has the names in `public` without their quotes.
- **Test.** `test_a_dotted_name_stays_with_its_table`.

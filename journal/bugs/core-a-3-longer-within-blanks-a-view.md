# A replacement with a longer `within` blanked its view

- **Found by** a model tester who had not written the code.
- **How it showed.** `CREATE OR REPLACE` with a `within` longer than the records that retention had left succeeded without a warning. The view then had no rows, and its subscribers ended with `72000`.
- **Cause.** Only a new view was checked for a current window that is cut.
- **Fix.** A replacement is checked too, and is refused if it looks further back than the old query and its current window is cut. Letting the subscribers go on would have had them miss windows without a word. If the table's clock does not answer within 2 s the replacement is made, and its subscribers still get `72000`.
- **Tests.** `test_a_replacement_cannot_look_further_back_than_the_records_go`.

# A line of only separators shifted the row numbers of a reply

**Found by** a model tester of the clients.

**How it showed.** After a line `,,` every number in `unacknowledged` was one too low, so the sender resent the wrong rows and 208 readings were never saved.

**Cause.** The CSV reader skipped such a line as it does a blank one, but the manual leaves only blank lines out of the count.

**Fix.** The reader reports where those lines were, and the reply counts them. They still are no records, and have no outcome.

**Cost.** A sender that had learnt to leave them out must count them.

**Tests.** `test_a_line_of_separators_counts_as_a_row` and `test_sending_the_listed_rows_again_saves_every_reading` in `tests/ingest/test_parsing.py`.

# A transaction whose first and latest rows were late held nothing

- **Found by** a model tester, on the preview of 0.6.
- **How it showed.** With 2 late rows in 302, the first final had 210 of 310 records and named nobody, 8 times in 8.
- **Cause.** Only a write's first and latest batch decided whether it was loading history, and such a write was not named.
- **Fix.** The median of all its rows decides whether it holds. An unnamed write is named either way, and a feed from its first live row. See [the design](../writes-are-known-first.md).
- **Test.** Three tests in `tests/ingest/test_running_writes.py`, from `test_a_transaction_holds_the_watermark_while_most_of_its_rows_are_live` on.

# A rollback was reported over writes that stayed

- **Found by** a model, testing transactions. 0.5.0 has it too.
- **How it showed.** `UPDATE ...; ROLLBACK` in one text succeeded, and an HTTP body `BEGIN; DELETE ...` was said to be rolled back. The records stayed changed.
- **Cause.** Only a block counted its writes, though a text is a transaction too. The HTTP message never asked.
- **Fix.** Every transaction counts them, and the message says what stays. There is no cost.
- **Test.** `tests/sql/test_writes_in_transactions.py`, seen to fail without the fix.

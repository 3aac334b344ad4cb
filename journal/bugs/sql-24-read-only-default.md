# `default_transaction_read_only` took effect in the middle of a transaction

- **Found by** a model's random comparison with PostgreSQL 15.
- **How it showed.** With the default on, `SHOW transaction_read_only` said `off` outside a block. `SET` and a write in one text were refused where PostgreSQL
  allows them, and the reverse.
- **Cause.** Only `BEGIN` copied the default. Outside a block each write looked at its present value.
- **Fix.** Every transaction copies it as it starts.
- **Cost.** None.
- **Test.** "a transaction is read-only by the default at its start" in `tests/sql/test_protocol.py`.

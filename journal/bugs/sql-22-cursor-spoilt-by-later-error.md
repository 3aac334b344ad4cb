# A later statement's error spoilt a cursor

- **Found by** a model tester of the drivers.
- **How it showed.** After an Execute with a row limit on a held cursor, an unrelated error before Sync made the next `FETCH` give `55000`. `FETCH p; SELECT
  absent` closed the portal `p` likewise.
- **Cause.** A fetch that was not read to its end counted as under way until Sync, or until the end of the text.
- **Fix.** It ends with its own message or statement.
- **Cost.** None.
- **Test.** "a cursor outlasts a later statement's error" in `tests/sql/test_protocol.py`, seen to fail.

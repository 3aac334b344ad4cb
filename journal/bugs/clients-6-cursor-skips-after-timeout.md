# A cursor went on after a FETCH had timed out

- **Found by** a model tester of the clients.
- **How it showed.** After a large `FETCH` ended in `57014`, the next ones succeeded, without the rows of the one that had failed.
- **Cause.** The cursor was spoilt only if the timeout fell inside its query. Between batches, or while rows were being sent, the statement failed and the
  cursor did not.
- **Fix.** Any error that a client is sent while a `FETCH` is under way ends that cursor, which then gives `55000` as in PostgreSQL. Spoiling it whenever a
  `FETCH` was not read to its end would have broken drivers that ask for one row of a portal and leave it.
- **Cost.** None.
- **Test.** `CursorTest.ACursorDoesNotGoOnAfterAFetchHasTimedOutBetweenBatches` and the two after it.

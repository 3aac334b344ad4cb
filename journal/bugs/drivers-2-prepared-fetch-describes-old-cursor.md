# A prepared FETCH was described by an earlier cursor

- **Found by** a model tester of the drivers.
- **How it showed.** After a cursor was closed and another declared under its name, a prepared `FETCH` gave the new rows under the old columns.
- **Cause.** The columns were kept from when the statement was parsed. A prepared `EXECUTE` did the same.
- **Fix.** Both are described anew at each Bind, and a change between Bind and Execute gives 0A000.
- **Cost.** None.
- **Test.** The first three exchanges of `tests/sql/test_protocol.py`.

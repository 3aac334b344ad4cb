# A statement that a link delays undoes its second try

This is [outside the fault model](../outside-the-fault-model.md), and the promises say so. Its test, if any, asserts that behaviour.

- **Found by** a model tester of the core.
- **How it shows.** A client gives up on `DROP TABLE; CREATE TABLE`, repeats it and saves a record. The first request then arrives without its close, and the record is gone.
- **Cause.** A node drops a request that comes with its close, or that waited out a pause. Any other looks like a new one.
- **Fix.** None, so it is open. See [requests and pauses](../requests-and-pauses.md).
- **Test.** `test_a_statement_that_a_link_delays_does_not_undo_its_second_try` is expected to fail.

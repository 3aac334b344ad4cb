# A statement that its client had given up dropped a table

- **Found by** a model that tried 0.5.0's known limits on the real system.
- **How it showed.** A link stalled with `DROP; CREATE`. The client repeated that and saved a record. The link then delivered the first request with its close, and the record was gone.
- **Cause.** A close counted only after a pause of the node.
- **Fix.** Just before a statement that could undo later work, the node asks the kernel whether the close has arrived.
- **Tried first.** Refusing all SQL behind a close. An existing test showed that clients may send inserts and leave, as PostgreSQL allows. Those do no harm when late, so they still run.
- **What remains.** A request whose close has not arrived looks new. That is core-44, in the known issues.
- **Cost.** One `poll` for each such statement.
- **Test.** `test_a_statement_that_arrives_with_its_close_is_dropped`.

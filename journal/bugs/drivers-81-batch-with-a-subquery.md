# A JDBC batch made its own rows late if its `INSERT` read something

- **Found by** a model tester of the clients and connectors. 0.3.0 has it too.
- **How it showed.** Under auto-commit, 960 rows with a subquery stopped with `22000` after about 290, and the first window was final with 12 of its 40 readings.
- **Cause.** The parts of a batch were held together only for statements that could also be merged into one write.
- **Fix.** Any `INSERT` into a stream table counts, and so does the empty statement that a comment after the semicolon becomes. With such a comment the driver itself then fails the batch, for one reply too many, so that case of the tester's script still exits with 1. No row is late in it.
- **Cost.** [later-4](../../docs/reference/known-issues.md) now applies to such batches too.
- **Test.** `longBatches` in `tests/clients/Jdbc.java`, seen to fail.

# A prepared SELECT kept its old column names

- **Found by** a model tester of the drivers.
- **How it showed.** After a table was made again with two columns swapped, a prepared `SELECT *` gave each value under the other's name.
- **Cause.** Only the types of the new plan's columns were compared with those described.
- **Fix.** Names are compared too, and a change gives PostgreSQL's 0A000, on which drivers prepare again.
- **Cost.** None.
- **Test.** `all_flows` in `tests/sql/standard/edges.sql`.

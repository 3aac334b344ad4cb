# Parameters took their types from the plan

- **Found by** a model tester of the drivers.
- **How it showed.** A parameter became text if it was in a WITH query that runs once or never, or in a term that was folded away. One with two uses
  took the type of the one that ran first. The tester's script was lost, so these cases were found anew by comparing with PostgreSQL.
- **Cause.** Types were read from the finished plan.
- **Fix.** They are noted as each expression is bound, a call is not folded over a parameter, and clauses are bound in PostgreSQL's order.
- **Cost.** A statement that PostgreSQL refuses for its parameter's first use, as `SELECT $1::text ... WHERE id = $1`, is now refused too.
- **Test.** The end of `tests/sql/standard/edges.sql`.

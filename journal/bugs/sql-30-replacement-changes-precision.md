# Replacing `sum(kw)` by `sum(kw) * 2` was refused without a way out

- **Found by** a model tester who followed the manual.
- **How it showed.** `42P16`, "must keep the names and types of its columns", though clients see `numeric` for both.
- **Cause.** The two differ in precision, and subscribers go on with the old columns.
- **Fix.** The error names the column and the type to cast it to. Casting unasked was rejected: it could round, or make windows overflow.
- **Cost.** None.
- **Test.** `tests/sql/streams/replace.sql`, seen to fail.

# `width_bucket` put a float on an edge into the bucket before

- **Found by** a model tester of the clients.
- **How it showed.** `width_bucket(0.3::float8, 0, 0.9, 3)` was 1, and is 2 in PostgreSQL.
- **Cause.** The quotient, just under 1, was rounded down before one was added. PostgreSQL adds first, which rounds it up to 2.
- **Fix.** The same order. Plans before format 3 keep the old one, and `old_meanings` says so.
- **Cost.** The first rule stays in the program.
- **Test.** `tests/sql/standard/values.sql` and `DefinitionTest.AViewThatAnOlderReleaseStoredKeepsItsBuckets`, written with the fix. The difference was seen on
  real processes.

# Moving a lake's `from` gave up an erasure, which was then called purged

- **Found by** a tester who had not written the lake.
- **How it showed.** `erase` gave no warning, since the lake followed every period. `ALTER PUBLICATION ... SET (from = ...)` came before the rewrite was due. `VACUUM` then ended, the erasure was `purged`, and DuckDB still read its records. Nobody was warned.
- **Cause.** The new sender clipped the changes that it owed to the new `from`.
- **Fix.** The position keeps the first period that was followed. A sender that finds an earlier one there rewrites the changed files in between, and only then moves the mark that `VACUUM` waits for. The statement warns of the files that it gives up.
- **Rejected.** Refusing the statement until a `VACUUM`: that waits for a stopped lake, whose only remedy is this statement. Following the old files for ever: the user may have taken them over.
- **What remains.** Files whose records expire before that rewrite cannot be reached. The statement's warning says so, and the erasure is `purged` without them.
- **Test.** `test_moving_from_does_not_give_up_an_earlier_erasure`, seen to fail.

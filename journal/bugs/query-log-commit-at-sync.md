# The query log showed success for a statement whose commit failed

- **Found by** a model tester, by reading.
- **How it showed.** An `INSERT` was run by the extended protocol with a `Flush`, and its commit at `Sync` failed with `23505`. The log had the `INSERT` without an error, and then an error without a text.
- **Cause.** A statement's entry ends with its message, and the commit belongs to a later one.
- **Fix.** A commit that fails outside any statement goes into the entry of its transaction's last statement, as it does for a simple query.
- **Tests.** `test_a_commit_that_fails_at_sync_is_its_last_statements_failure`.

# `INSERT ... SELECT` merged the two passes of the autumn hour

- **Found by** a model, testing 0.5.0.
- **How it showed.** `INSERT 0 100` stored 96 records.
- **Cause.** Unclear times were refused only in `VALUES` and in the last conversion.
- **Fix.** Every conversion that reaches a stored time refuses them. That includes parameters and `AT TIME ZONE`, which had the same fault. See [a table's zone](../table-zone.md).
- **Cost.** `AT TIME ZONE` needs a function that 0.5.0 lacks, so it refuses only once the upgrade is finalized.
- **Test.** `test_no_expression_stores_a_time_that_comes_twice`, seen to fail on 0.5.0.

# Audit rows had wrong outcomes after a ROLLBACK over a write

**Found by** a model, testing 0.5.0.

**How it showed.** A table that stayed was `rolled back`, and a retention that was undone was `ok`.

**Cause.** Rows were matched to what a write had saved by name.

**Fix.** Each step knows its statement, and the rows of just the saved steps succeed. A new retention has a row of its own, since it may be left out.

**Cost.** None.

**Test.** `tests/access/test_whole_audit_log.py::test_outcomes_follow_the_steps_that_a_write_saved`, which fails on 0.5.0.

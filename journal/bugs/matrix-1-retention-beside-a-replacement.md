# A retention that committed after its view was replaced ended most nodes, at every start

- **Found by** a model tester who had not written the code. One session set a retention while another changed `avg` to `max`. Both succeeded. 0.5.1 has it too.
- **Cause.** The table of saved windows had the columns of the query that the statement saw. Applying it checked only that the view existed.
- **Fix.** The catalog [checks each commit](../valid-at-commit.md), and the later gets `40001`. A stored roll-up of this kind saves nothing, holds its records, and is mended by setting its retention anew.
- **Test.** `ValidityTest.ARetentionAndAReplacementNeverBothCommit`, `SerialOrder`, and `tests/upgrade/test_invalid_views.py`.

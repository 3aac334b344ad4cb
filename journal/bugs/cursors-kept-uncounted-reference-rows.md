# Cursors kept the rows of changed tables, and no pool counted them

- **Found by** a second reading of [temporary tables](../temporary-tables.md).
- **How it showed.** One session made a temporary table of 25 MB, declared a cursor on it and dropped it, 30 times over. A node with `--memory 512MB` grew to 764 MB, and `millrace_session_bytes` stayed under 1 MB. A session can have 1,000 cursors.
- **Cause.** A plan holds the rows of the version of each reference table that it reads. Only the catalog, a transaction or the session's temporary tables counted those, and each stops when the table changes. Ordinary reference tables had the same gap.
- **Fix.** A query that outlasts its request counts those rows in the sessions' pool. All such queries on a node share one count for a version, so many cursors on an unchanged table cost it once. Without room, `DECLARE` fails with `53200`, and so does a suspended portal's next fetch.
- **Rejected.** Counting a version only once it has been replaced. A change that another node has committed cannot be refused by then.
- **Tests.** `test_cursors_count_the_rows_that_they_keep` and `test_a_suspended_portal_counts_the_rows_that_it_keeps`.

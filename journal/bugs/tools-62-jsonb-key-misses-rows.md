# A condition on a `jsonb` key missed rows

- **Found by** a model tester of the operator's tools. Only 0.1.0 made such tables, and it has the bug too.
- **How it showed.** `WHERE x = '1'` found 100 of 300 rows that were spelt `1`, `1.0` and `1.00`.
- **Cause.** Such a key is hashed and sorted by its bytes, and both were used to skip rows by value.
- **Fix.** Neither partitions nor blocks are skipped by it. Mending the partitions alone passed the tester's script, but not with 200,000 rows of each. By the code, the blocks were skipped for views' filters too.
- **Cost.** Such a lookup reads the whole period.
- **Test.** `Distribution.AJsonbKeyIsSoughtInEveryPartition` and `Index.SkipsNoBlockByAJsonbKey`, both seen to fail.

# A node that had been cut off answered by a view's replaced query

- **Found by** a model tester who checked a record of requests.
- **How it showed.** After CREATE OR REPLACE had returned, a node whose cut then healed gave finals by the old query.
- **Cause.** A node that could not reach the catalog took that for a catalog without a majority, and went by its copy.
- **Fix.** Replacing, renaming or dropping a materialized view raises its table's epoch and waits for the fence. Without the catalog, a read first has a
  partition of each table confirm the copy, in answer to a question that was sent after the statement began. Asking the catalog again after the read would have
  missed a node that reaches the partitions and not the catalog. Under millrace.allow_incomplete a table, but not a view, is still read without that.
- **Cost.** Those statements log an entry in each partition, and end in 57P03 with the change made if one has no majority. Without the catalog, a read takes
  one more round trip, and fails if no partition of its table has a majority.
- **Test.** DefinitionTest.ANodeThatWasCutOffDoesNotAnswerByAReplacedQuery.

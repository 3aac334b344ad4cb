# A colocated dimension kept an erased key's invalid rows

- **Found by** a model, testing the first fixes of erasure.
- **How it showed.** The state was `purged`, and the dimension's aside table had the key and a name.
- **Cause.** Only the table's own invalid rows were searched.
- **Fix.** Each dimension's are searched too. A restore of an earlier backup still brought them back, which is erase-8. Searching them there for the keys that the image yields was tried and failed: an invalid row lies in any partition, and only the key's own learns the key.
- **Cost.** One more request to each partition for each dimension.
- **Test.** test_invalid_rows_of_a_colocated_dimension_go_too.

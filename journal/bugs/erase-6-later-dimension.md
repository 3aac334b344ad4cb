# A dimension that was created after an erasure took the key's old rows

- **Found by** a model, testing 0.5.0.
- **How it showed.** They were saved, though the table refused the same times.
- **Cause.** Each tree had only its own receipts.
- **Fix.** A colocated dimension's leader also reads its table's receipts from before it was attached.
- **Cost.** Their memory, once more for each such dimension.
- **Test.** test_a_dimension_that_is_created_afterwards_refuses_the_erased_time.

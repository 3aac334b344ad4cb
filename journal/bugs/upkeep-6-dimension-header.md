# An erasure missed a dimension's audit trail

- **Found by** a model, testing 0.5.0.
- **How it showed.** After a restore or a replaced disk, the dimension's aside table kept the key's old address.
- **Cause.** Installing a snapshot reread only the table's header, so the dimension seemed to have set nothing aside.
- **Fix.** One function takes up all the headers, after a start and after a snapshot. A leader mends a header that 0.5.0 has spoiled, from the trees.
- **Cost.** None.
- **Test.** test_a_restored_dimension_loses_its_audit_trail.

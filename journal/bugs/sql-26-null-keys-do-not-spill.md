# A join with millions of NULL keys did not spill

- **Found by** a model tester of ad-hoc SQL.
- **How it showed.** `53200`.
- **Cause.** All rows with a NULL key went to one part, however often it was divided.
- **Fix.** They match nothing, so they go to the parts in turn.
- **Cost.** A join that spills computes its keys twice.
- **Test.** `test_a_join_spills_however_many_keys_are_null`, seen to fail.

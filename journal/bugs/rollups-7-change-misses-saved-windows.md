# A dimension's change just before expiry missed saved windows without a warning

- **Found by** a model, testing 0.5.0.
- **How it showed.** In 3 to 5% of tables whose retention had just been shortened, 28 of 30 days kept the old district, and the `UPDATE` did not warn.
- **Cause.** A change could not hold records that `expiring_before` had passed, and the warning went by the cutoff, which had yet to follow. Partitions also learn of a small dimension's change up to half a second after it is acknowledged.
- **Fix.** The cutoff itself waits for unsaved changes. The statement has the partitions log the change, has the clock hold the records for it, and warns by that same answer. `millrace feed` does so after every request, and not only after one that reaches further back. See [The boundary of retention](../retention-boundary.md).
- **Cost.** A backdated write to a dimension that a roll-up joins takes one more command to the clock, and for a small dimension one call to each leader. Other writes pay nothing.
- **Test.** CutoffTest.RecordsThatAreAlreadyDueWaitUntilTheirChangeIsSaved, and test_records_expire_under_constant_changes_that_reach_them_or_warn.

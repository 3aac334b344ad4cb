# A read lacked a late record after `allowed_lateness` was set to zero

- **Found by** a model, testing 0.5.0.
- **How it showed.** A late record was acknowledged and its partition lost its majority. After the `ALTER`, a read gave the old final with no warning.
- **Cause.** A reader did without missing partitions if the table's present option saved no late records, though they might have some from before that no restatement had numbered.
- **Fix.** The clock logs when every partition has reported the new option and nothing pending. Only then does a reader do without one.
- **Cost.** Until an upgrade from 0.5.0 is finalized the clock cannot log that, so such reads need every partition, as on other tables.
- **Test.** test_no_read_lacks_a_late_record_from_before_lateness_ended.

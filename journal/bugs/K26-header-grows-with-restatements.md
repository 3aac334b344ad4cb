# Each restatement of a new period made every later seal larger

- **Found by** a model's review of the code.
- **How it showed.** Each hundred restatements made a seal of one partition send some kilobytes more.
- **Cause.** A partition's header lists the periods whose late records have been moved. Only a covering restatement, or retention, took one off.
- **Fix.** The period that is noted reaches to the nearest late record on each side that is still set aside, and so covers the earlier ones. The list is now only
  as long as there are such records between restated periods. The clock's list of changed times grows too, but only to 64 entries of 64 ranges.
- **Cost.** One more scan of the rows set aside, in a partition where a restatement moves any.
- **Test.** test_a_seal_sends_no_more_after_many_restatements, which failed before. At first it counted the clock's list too, and so could not pass. Also
  test_late_records_beside_restated_periods_stay_aside.

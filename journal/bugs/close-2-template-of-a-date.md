# A date read by `to_timestamp` was taken for a time of the repeated hour

- **Found by** a model tester of the fix of [drivers-80](drivers-80-parameters-of-insert-select.md), which caused it.
- **How it showed.** A row that came twice in one batch, on the day when clocks go back, was refused.
- **Cause.** Midnight comes twice in some zones, and only casts had an exemption for dates.
- **Fix.** A template without an hour has it too.
- **Cost.** None.
- **Test.** `test_a_template_of_a_date_gives_no_repeated_hour`, seen to fail.

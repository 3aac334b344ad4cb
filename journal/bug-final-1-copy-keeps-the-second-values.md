# Of a key that came twice in one `COPY`, the second values were saved

- **Found by** a model tester of the fix of [begun-1](bug-begun-1-copy-into-a-wide-table.md), which brought it to small files. 0.3.0 has it in large ones.
- **How it showed.** With one timestamp in all rows and no fault, five keys kept their later values in 13 of 20 runs, and the earlier were set aside as `conflict`.
- **Cause.** A leader orders a sender's waiting requests by when each was first tried, which it reckons from the age that the request states. A first try had the age of the microseconds that it took to encode, and so could pass the one before.
- **Fix.** A first try states no age.
- **Cost.** None. A part that has to be sent again can still be saved after a later one. The promise is about the values that were saved first, and holds either way.
- **Test.** `test_a_wide_copy_keeps_the_first_values_of_a_key`, which failed 6 of 6 times before.

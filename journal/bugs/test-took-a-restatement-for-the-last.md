# A test took a closed window's first restatement for its last

- **Found by** CI on a loaded machine, in `test_a_final_is_restated_if_a_power_failure_takes_only_its_last_records[True]`. The test was wrong.
- **How it showed.** It wrote 50 late records into a sealed window and subscribed at once. The first message had 18 rows, as many as one of the two partitions holds.
- **Cause.** Late records reach a closed window partition by partition. Reads count them at once, but a subscriber is promised them only within 60 s.
- **Fix.** With late records, the test reads on until a `restated` message has all 50 rows, and cuts the power then. With timely records, the first message must still have them all.
- **Test.** Under `--stalls 1 --longest-stall 0.6`, 2 runs of 40 got a final of 18 rows, and all 50 as `restated` 0.1 s later. With the write split in two around the first message, the second came after 30 s. The test passed each time.

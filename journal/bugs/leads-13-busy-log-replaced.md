# The start of a busy topic that was made anew was set aside as late

- **Found by** a model, testing 0.5.0.
- **How it showed.** 100 of the new log's 1,000 records were missing from finals.
- **Cause.** A busy partition was checked once a second. Until then the new log's later messages were used, and moved the feed's progress.
- **Fix.** No message is used before its check, and the timer is gone.
- **Cost.** Each load waits for a second reading, which takes a round trip or two to the broker, while the load before it is written. Offsets are committed after each load, up to 20 times a second.
- **Test.** test_a_busy_log_that_is_replaced_makes_none_of_the_new_one_late.

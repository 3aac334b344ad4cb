# A damaged Kafka batch was now and then reported as a loss

- **Found by** a run of the cluster tests on a busy machine. A model found the cause.
- **How it showed.** `test_a_reader_that_starts_at_a_damaged_batch_shows_its_lag_and_no_loss` found a `last_loss`, and the partition had been read again from its beginning. With ten clusters on one core, 1 run of 150 met the case.
- **Cause.** Behind a damaged batch, librdkafka fetches from an offset that it takes from the damaged bytes, here 3689356515704709677. The reader excused the refusal only if it had heard of the damage, but the refusal can come first.
- **Fix.** A refusal is also no loss if it is of another offset than the reader's, and the reader's own is in range. The consumer that checks a log's identity ignores refusals of offsets that it is not looking for. That second case was found by reading, and has no test.
- **Wrong guess.** That the check of the log had swallowed the report of the damage. It has a consumer of its own.
- **Cost.** None.
- **Test.** `test_the_refusal_of_a_wild_offset_is_no_loss_though_no_damage_was_told`, which failed 12 times of 12 without the fix.

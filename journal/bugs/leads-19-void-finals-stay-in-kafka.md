# Kafka kept finals that a loss had voided

- **Found by** a model's test of the fix of leads-2.
- **How it showed.** After a recovery took the watermark back, the topic kept the lost windows, while the publication was `running`.
- **Cause.** The new sender found them in the topic, and left them to be replaced when its cursor passed them. Without new records it never did.
- **Fix.** After a loss it clears every window that is open again.
- **Cost.** None.
- **Test.** `test_batches_after_a_recovery_have_higher_numbers_though_the_clock_is_slow`, whose topic showed it.

# A Kafka transform guessed unclear times

- **Found by** a model, testing 0.5.0.
- **How it showed.** `03.04.2026` became 4 March, and `10:00 GMT+05:30` was 11 hours off.
- **Cause.** Its casts were SQL's, with the date order MDY.
- **Fix.** A transform has no date order, and its casts to `timestamptz` make a load's checks. It also keeps a load's limit of 1 MiB for a record.
- **Cost.** Such a text is parsed twice.
- **Test.** test_a_transform_guesses_no_time_that_a_load_would_refuse, and test_a_transform_makes_no_record_that_is_too_long.

# A first pass that is sent twice is taken for the second (open)

- **Found by** a model, testing the fixes to Kafka's local times.
- **How it showed.** A meter sent the first pass of the repeated hour twice, and never the second. Four copies were stored an hour later. 0.5.0 set such messages aside.
- **Cause.** Kafka's messages now follow the rule of loads, which places the hour by the order of rows.
- **Fix.** None. Refusing a second run with the lines of the first was tried, and undone because it [refused sound loads](hours-7-sound-load-by-meter-refused.md).
  It also missed copies whose values are constant, or whose rows alternate with those of sound meters.
- **Test.** `test_a_copied_first_pass_is_not_stored_as_the_second_among_sound_meters` is expected to fail.

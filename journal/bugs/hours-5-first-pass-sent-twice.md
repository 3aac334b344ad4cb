# A first pass that is sent twice is taken for the second

- **Found by** a model, testing the fixes to Kafka's local times.
- **How it showed.** A meter sent the first pass of the repeated hour twice, and never the second. Four copies were stored an hour later. 0.5.0 set such messages aside.
- **Cause.** Kafka's messages now follow the rule of loads, which places the hour by the order of rows.
- **Fix.** [The pass must be stated](../stated-passes.md). Only `repeated_hour=in_order` still goes by the order, and with it the sender says that no pass is repeated.
- **What failed.** Refusing a second run with the lines of the first was tried, and undone because it [refused sound loads](hours-7-sound-load-by-meter-refused.md).
  It also missed copies whose values are constant, or whose rows alternate with those of sound meters.
- **Test.** `test_a_copied_first_pass_is_not_stored_as_the_second_among_sound_meters` fails on 0.5.1.

## Why no inference can tell

Take two meters. One sends its first pass twice and loses the second. The other is sound, and had the same values in both passes, as an empty house or a constant load has every year.
Their input is the same, byte for byte and in the same order, whatever other meters send around them. So any rule treats both alike.

- If it stores the second run an hour later, the first meter has wrong rows. That is this bug.
- If it drops the run as a repeat, the sound meter loses an hour without a word.
- If it refuses the run or sets it aside, it breaks the promise that a meter which goes through the hour twice, in order, is stored. Loads that 0.5.0 saves would fail. That was the fix that was undone.

Values that vary make a copy likelier, but not certain: with ten values and half-hourly readings, one sound meter in a hundred repeats both. A threshold only chooses how many of each kind are treated wrongly.
0.5.0 avoided the first case for Kafka only by setting aside every message of that hour, [sound ones too](leads-14-kafka-lost-the-autumn-hour.md). An offset in the input tells the two apart.

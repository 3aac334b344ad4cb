# A loss of a roll-up's saved windows sent every subscriber all history

- **Found by** a model tester of the core.
- **How it showed.** After `recover`, a subscriber of another view of the table got 150,003 `restated` windows from before its `from`, and no final for 12 s.
- **Cause.** To have the windows saved again, the loss was announced as one of all the table's records.
- **Fix.** It is announced apart, as a precaution like that for a lost clock, so each subscriber gets only the windows since it began.
- **Cost.** It still gets those, though its view may be unchanged.
- **Test.** `test_lost_saved_windows_bring_a_subscriber_nothing_from_before_it_began`, which was seen to fail first.

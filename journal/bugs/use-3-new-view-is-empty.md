# A new view was silently empty, and stopped retention

- **Found by** trying the product as a user.
- **How it showed.** A monthly view was created on a table whose retention had cut into that month. It had no rows, even after 100 new records, and nothing warned. The table stopped expiring.
- **Cause.** A view shows no window that has lost records, which is right, but only the manual said so. The clock held one window's length, without knowing where windows begin.
- **Fix.** `CREATE` and each read warn while the current window is cut, and name the first whole one. No hold reaches before its consumer's first whole window. See [the table of holds](../table-of-holds.md#windows-that-nobody-can-show).
- **Subscribers** were sent provisional rows of the cut window, which lacked its expired records, and then an empty final. That was so in 0.5.1 too. They now get neither (`test_a_subscriber_gets_nothing_of_a_current_window_that_is_cut`).
- **Test.** `test_a_view_whose_current_window_is_cut_warns_and_holds_nothing_for_it`, and `CutoffTest.AViewHoldsNothingForAWindowThatWasCutBeforeItCame`.

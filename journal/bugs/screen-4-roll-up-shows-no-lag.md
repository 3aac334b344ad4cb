# A roll-up that was far behind showed no lag

- **Found by** a model tester that had not written the code.
- **How it showed.** `millrace status` said that a roll-up on a roll-up had 18 minutes to save. The console and `millrace.views` gave it a lag of 0 s and a current `final_through`, unless somebody subscribed. So they did for a view on a suspended one.
- **Cause.** The merger of a view without panes knows only how far the partitions have sealed. Only waiting subscribers were taken into account.
- **Fix.** Such a view is no further than its saved windows, nor than a source that is behind.
- **Test.** `test_a_roll_up_without_panes_lags_until_it_is_saved`.

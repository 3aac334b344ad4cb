# The recipes' alarm and top left out restated windows

- **Found by** a model tester who followed the manual.
- **How it showed.** After `CALL restate` the alarm showed no silent meter, and the top was 20 minutes old.
- **Cause.** Both asked for `window_status = 'final'`.
- **Fix.** They ask for `restated` too.
- **Cost.** None.
- **Test.** `test_the_top_and_the_alarm_show_restated_windows`.

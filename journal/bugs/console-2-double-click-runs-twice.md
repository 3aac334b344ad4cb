# A double click on Run made a write twice

- **Found by** a model that tested 0.5.0's console in Chromium.
- **How it showed.** `SET kwh = kwh * 10` turned 60 into 6000, and the page reported one run. A held Ctrl+Enter ran it seven times.
- **Cause.** The editor ignored further clicks only while a request was in flight, and a statement can end between two.
- **Fix.** The browser says which clicks and keys are repeats, and those do nothing. That covers Enter held on the button too. It needs no timer.
- **Cost.** None.
- **Test.** `test_one_gesture_runs_a_statement_once`.

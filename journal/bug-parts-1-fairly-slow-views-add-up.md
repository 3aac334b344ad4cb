# Views just under the allowance stop other views' finals (open)

- **Found by** a model tester of the fixes to slow views.
- **How it showed.** With 24 views that count matches of a pattern, at 40,000 records a second on three cores, a plain count's finals were over 19 s
  late. 0.3.0 fails too.
- **Cause.** Each pane set may take about 60 µs a record in the shared scan, and nothing bounds their sum. A smaller allowance, shared among the sets, had
  set cheap views apart: see bug-finals-4.
- **Fix.** Not tried. The allowance must go by measured time and the rate, and set the dearest apart first.
- **Cost.** None.
- **Test.** `test_many_fairly_slow_views_stop_no_others_finals` is expected to fail.

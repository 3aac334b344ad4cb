# Views just under the allowance stopped other views' finals

- **Found by** a model tester of the fixes to slow views.
- **How it showed.** With 24 views that count matches of a pattern, at 40,000 records a second on three cores, a plain count's finals were over 19 s
  late. 0.3.0 fails too.
- **Cause.** Each pane set may take about 60 µs a record in the shared scan, and nothing bounded their sum. The allowance for results had the same gap, on mergers and joiners.
  A smaller allowance, shared among the sets, had set cheap views apart, since units tell little of time: see [finals-4](finals-4-cheap-views-set-apart.md).
- **Fix.** A shared scan that has taken 0.75 s times its sets on 512 records, in processor time. Those over 2 µs a record go apart if they are most of its work, and after 1.75 s
  they are left out of that scan too. They are timed in both orders, since the first pays for an expression that several share, and each would otherwise go in turn.
  Results that need over a thirty-second of their allowance draw on a third of a processor for the whole node. While that is spent they go apart. The plain count's finals now take
  2.1 s at first, and then 0.3 s.
- **Cost.** A set that is left out reads its open records again. A burst can set a dear view apart that a steady load would not, and it stays so until its merger changes.
- **Test.** `test_many_fairly_slow_views_stop_no_others_finals`, which was expected to fail before; and `DearResultsTest`.

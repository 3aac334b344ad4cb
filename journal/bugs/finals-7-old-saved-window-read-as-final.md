# A node without its clock read a roll-up's window from before a restatement as final

- **Found by** a model developer, by reading; a test on six nodes confirmed it.
- **How it showed.** A node was paused during `CALL restate`, and woke when the clock's replicas were down. Under `millrace.allow_incomplete` it gave the
  old saved window as `final`.
- **Cause.** A reader that cannot reach the clock goes by its last reading. By that, the saved windows had every restatement. Mergers and scans tell such a
  reader that it is behind, but the saved windows are in a table of their own.
- **Fix.** It first asks the partitions that it reaches. If none answers, or one has finished a later restatement, windows that have their records are read as any view's are.
  Never using saved windows without the clock would have made whole answers incomplete whenever the first partition is down.
  A node of three that was cut off, and healed 1 to 8 s into its query, gave no old window before the fix either, after a restatement or a replacement: it has
  the catalog confirmed first.
- **Cost.** A field in the reply to a survey. Without the clock, a roll-up's read takes about half a second more.
- **Test.** `test_without_its_clock_a_node_reads_a_saved_window_only_if_it_missed_no_restatement`, which was seen to fail first.

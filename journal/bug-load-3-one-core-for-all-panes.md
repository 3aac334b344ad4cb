# Finals fell ever further behind while most cores were idle

- **Found by** a model tester of load.
- **How it showed.** With 200 of 600 views dividing a `numeric`, at 20,000 records a second a node, a plain count's finals were 45 s late after 90 s, on 3 of 8 cores.
- **Cause.** A leader filled all of a table's pane sets in one scan on one worker, and every seal waited for that scan.
- **Fix.** In part. A scan counts its expressions' work. The next is divided among as many workers as that is worth, by sets and then by partitions. A set that exceeds its
  [allowance](bug-access-12-slow-view-stops-finals.md) goes apart, and no other waits for it. With that load on one leader and four cores, finals took 2.3 s, and 20 s before.
- **Cost.** Each part of a divided scan decodes its records. Live feeds are still never slowed for a view, so finals fall behind if the views need more cores than there are: by 22 s
  with all three leaders on those four.
- **Test.** `test_finals_keep_up_with_the_writes_that_are_taken`; and `test_no_more_is_taken_than_a_costly_view_can_finish`, expected to fail.

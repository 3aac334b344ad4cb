# A load that fails part way holds finals

- **Found by** the project's own list of known issues.
- **How it showed.** They wait for feed_timeout, or until the feed is closed.
- **Cause.** The load is partly in, and its feed stays open.
- **Fix.** None was made. Closing the feed would publish short finals and make the rest of the load late. The error names the feed and both ways on.
- **Why it has no fix.** Until its sender acts, a load that will be run again looks just like one that is given up. If the watermark goes on after any time, a second run that comes just after that has late rows, and finals
  are short for good. So some wait is needed, and `feed_timeout` is the table's own choice of it.
- **Cost.** None.
- **Test.** test_a_failed_load_holds_the_watermark_only_if_partly_in. Expected to fail: test_a_load_that_fails_part_way_does_not_hold_finals.

# After a restore, the first feed back made the others' backlog late

- **Found by** reading the code.
- **How it showed.** A test's second feed was no longer waited for.
- **Cause.** A backup held no feeds.
- **Fix.** It names those that are open, and a restore opens them at the watermark.
- **Cost.** Finals wait for a feed that does not come back, until it times out or is closed.
- **Test.** test_a_restored_table_waits_for_the_feeds_that_were_open.

# A final lacked a running write's rows, and named no feed

- **Found by** a model that judged the known issues of 0.5.1 again.
- **How it showed.** A transaction outlasted a `feed_timeout` of 3 s, and the final that lacked its second row had empty `missing_feeds`. So had one that lacked the end of a feed's request, while a later request stated progress through another node.
- **Cause.** A hold that timed out just vanished. Only the sending node ordered a feed's requests.
- **Fix.** Each move of the watermark [names the writes that it passes](../holds-by-known-rows.md), and the clock holds it for a request that another sender's progress has overtaken.
- **Cost.** A stream without a name marks every final from `feed_timeout` until it ends.
- **Test.** `test_finals_name_the_transactions_that_outlast_the_timeout`, `test_progress_waits_for_the_feeds_earlier_request_on_another_node` and `OneFeedOnTwoNodes`.

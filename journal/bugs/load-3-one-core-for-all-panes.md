# Finals fall ever further behind, and no live feed is slowed

- **Found by** a model tester of load.
- **How it showed.** With 200 of 600 views dividing a `numeric`, at 20,000 records a second a node, a plain count's finals were 45 s late after 90 s, on 3 of 8 cores.
- **Cause.** A leader filled all of a table's pane sets in one scan on one worker, and every seal waited for that scan. Nothing slows a live feed for views.
- **Fix.** In part. A scan is divided among as many workers as its work is worth, and [dear sets](parts-1-fairly-slow-views-add-up.md) go apart. Sets whose scans take a quarter
  of the time are filled every half second, so that each scan stays short. If the views need more cores than there are, the dearest are [suspended](../too-many-views.md).
- **A throttle was tried, and taken out.** Once a scan had taken 2 s, a leader held the table's writes to the rows that it had taken for each second of scanning. With views that needed about
  twice the four cores, their finals took up to 9 s at first and then 1 to 3 s. But a throttled write outlasted its sender's patience, and its hold on the watermark, and one waited 98 s for a backlog of scans.
  Those were mended, and a tester then found four more within half an hour, each worse than late finals: [strain-1](strain-1-throttled-transaction-late.md), [2](strain-2-backlog-shuts-out-live-feed.md),
  [3](strain-3-reader-throttles-writes.md) and [4](strain-4-uploads-fail-as-throttle-lifts.md). A next try needs a share for each feed, a cost for each owner of views, and waiting that no timeout counts.
- **Cost.** Each part of a divided scan decodes its records.
- **Test.** `test_finals_keep_up_with_the_writes_that_are_taken`; and `test_a_view_that_outruns_the_processors_is_suspended_by_name`.
- **The tester's script** no longer reaches its trigger: in one run the three nodes used 0.6 cores in all, and the count's slowest final took 0.1 s. It does not look at whether the dear views were suspended,
  and was not run with more of them, so it says nothing about the part that is still a known issue.

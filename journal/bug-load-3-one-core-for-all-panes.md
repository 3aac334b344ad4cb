# Finals fell ever further behind, and no feed was slowed

- **Found by** a model tester of load.
- **How it showed.** With 200 of 600 views dividing a `numeric`, at 20,000 records a second a node, a plain count's finals were 45 s late after 90 s, on 3 of 8 cores.
- **Cause.** A leader filled all of a table's pane sets in one scan on one worker, and every seal waited for that scan. Nothing slowed a live feed for views.
- **Fix.** A scan is divided among as many workers as its work is worth. Once one has taken 2 s, and a second of processor time, a `Throttle` holds the table's
  writes on that node to the rows that were taken for each second of scanning. Sets whose scans take a quarter of the time are filled every half second, so that each scan stays short.
  With views that needed about twice the four cores, their finals took up to 9 s at first and then 1 to 3 s.
- **What failed on the way.** The estimate faded during a long scan, and left a request waiting on an idle node. Working off a backlog first held a write for 98 s, so
  writes now keep two fifths of the scans' pace, and a request goes every 3 s. Requests of more than 3 s of work each can therefore still outrun the views. A throttled write could outlast its sender's patience, so
  leaders now say that they throttle, and senders go on. And a throttled `INSERT` outlasted its hold on the watermark, and 37,424 of its 100,000 rows were late. That timeout now runs twelve times slower meanwhile.
- **What stays.** A view that needs more processors than there are must either slow the writes or fall behind. One view must not be everybody's trouble
  ([access-12](bug-access-12-slow-view-stops-finals.md)), so writes are not slowed for a set that is apart and exceeds its allowance or serves a reader. Nor are they for a view that is catching up, which would
  stop them for as long as its window takes to read. Those fall behind alone.
- **Cost.** Writes wait where they were taken before, a small one also behind a large one. Two flags in the protocol. Each part of a divided scan decodes its records.
- **Test.** `test_finals_keep_up_with_the_writes_that_are_taken`, `test_a_live_feed_is_slowed_for_views_that_lack_processors`, `test_a_slowed_load_neither_fails_nor_turns_late`,
  `test_no_feed_is_slowed_for_a_readers_views` and `ThrottleTest`. `test_no_more_is_taken_than_a_costly_view_can_finish` is expected to fail.

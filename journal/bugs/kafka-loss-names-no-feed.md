# Finals did not name a Kafka partition whose messages had been deleted unread

- **Found by** a model, reading the code of 0.5.1.
- **How it showed.** Retention deleted messages that the reader had not reached. `last_loss` said so, but the windows that lacked them became final with empty `missing_feeds`.
- **Cause.** The loss was stored only with the subscription, and the feed's progress then went over the gap as usual.
- **Fix.** Before it writes or commits anything behind a loss, the reader gives the table's clock an absence of that feed, from its progress on. After retention, that ends with the first ten records behind the gap, plus the table's lateness.
  Where a log was cut or made anew, or an offset was lost, nothing tells where the missing messages lay, so it ends at the present time.
- **Not chosen.** Always ending it at the present would name the feed for a week of backlog when an hour was lost. A message's own timestamp is the producer's to choose.
- **Test.** `test_the_finals_that_may_lack_deleted_messages_name_their_feed`, which fails on 0.5.1.

# A subscription closed a feed named `subscription/topic/20270108`

- **Found by** a model tester of the latest fixes. 0.3.0 does not have it.
- **How it showed.** The feed was closed as a partition that the topic had lost, and its next row was `late`.
- **Cause.** Any digits passed for a partition's number.
- **Fix.** The number must be written as a reader writes it, and be under librdkafka's limit of 100,000. Owning only an unbroken run from 0 was tried too, but left feeds open after a drop amid their opening.
- **Cost.** None. A sender that uses exactly a partition's name still shares the feed.
- **Test.** `test_a_subscription_closes_no_other_senders_feed`, seen to fail with the new names.

# One stalled upload of a named feed stopped all finals without limit

- **Found by** a tester of the clients.
- **How it showed.** A POST stopped in mid-body with its connection open, and its sender sent it again and went on. With a `feed_timeout` of 5 s the watermark was 46 s behind after 45 s.
- **Cause.** A feed's requests count in order, and the later ones kept the feed from timing out.
- **Fix.** When a request ends that began after the earlier ones had written nothing for `feed_timeout`, the feed goes on without those. It tells the table's clock how far its later requests have come, and finals
  name it in `missing_feeds` while the stalled request stays open. A stalled request that writes again is waited for again, and its reply lists what is `late`. A timer would not do: a feed that is wholly silent must time out as before.
- **Cost.** A field in a feed's report, within protocol 5. Those finals name the feed even if the sender has sent the rows again, since a node cannot know that, until the connection is closed.
- **Test.** `test_a_feed_goes_on_without_a_stalled_request_and_finals_say_so`, which was seen to fail.

# Events that were kept for other subscribers took a node past its memory

- **Found by** a model developer, from a tester's lead.
- **How it showed.** Six pairs of subscribers, each pair with one filter, got twenty finals of 15,000 rows at once. Their node took 351 MiB of 128. One pair took it to 161.
- **Cause.** For each view and filter with several subscribers, a node kept the last 64 windows' events for 2 s, so as to make them once. They were not counted.
- **Fix.** All that a node keeps in this way shares a sixteenth of `--memory`, and the oldest goes first. The newest always stays. Those loads now take 88 and 87 MiB, and made as many events as before.
- **Cost.** A subscriber that is a few large windows behind the others has its events made again.
- **Test.** `test_subscribers_that_share_their_filters`, seen to fail.

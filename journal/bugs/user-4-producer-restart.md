# A producer's restart closed its feed

- **Found by** a model tester acting as a user.
- **How it showed.** What it sent on its return was late, and no final said so.
- **Cause.** The end of a live pipe closed the feed.
- **Fix.** A live pipe with --name leaves its feed open.
- **Cost.** One that has ended for good delays finals for feed_timeout, unless it is closed or was loaded with --hold.
- **Test.** test_a_named_live_feed_is_waited_for_while_its_sender_restarts.

It was looked at again for 0.6, under `allowed_lateness = '0'`. No record was late, whether the named pipe ended, was terminated or was killed. A pipe without `--name` has no identity to wait for, and its end closes its feed.

# A cursor whose client was busy failed in a rolling restart

- **Found by** a model tester of the clients.
- **How it showed.** `57P03`, "has no majority", at the next fetch, with every node up.
- **Cause.** A scan gives up after four lost attempts in a row that delivered nothing. An attempt that waits for the client delivers nothing either.
- **Fix.** An attempt that has had to wait for the query's reader does not count as vain. A shuffle's rounds had the same rule, and go by this too; no failure
  was seen there.
- **Cost.** None.
- **Test.** `LargeQuery.ACursorWhoseClientIsBusyOutlastsRollingRestarts`, seen to fail.

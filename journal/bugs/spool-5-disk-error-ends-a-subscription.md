# A disk error under a recomputed window ended a subscription

- **Found by** reading the other users of spools after [the outbox's](sim-26-unreadable-spool-ends-a-subscription.md) was mended.
- **How it showed.** A window that is too large for memory is computed onto the node's disk. If that failed, the subscription ended with `58030`, which does not tell a client to resume.
- **Cause.** Subscriptions tried again only after `57P03`.
- **Fix.** They also do after a disk's error, since the window can be computed again. Amid a window's pages they [read the rest again](pages-1-lost-pages-failed-a-read.md), or else end with `57P03`. Pages that cannot be copied to disk come from the mergers.
- **Test.** `LargeViews.ASubscriberOutlastsADiskThatFailsWhileAWindowIsComputedOnIt`.

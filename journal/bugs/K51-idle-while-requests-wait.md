# The test of precedence let a node be idle while requests waited

- **Found by** a model's review of the tests.
- **How it showed.** It had required that a node is never idle then. It allowed 0.4 s at a time, and any time while finals were late.
- **Cause.** The system had changed on purpose: a feed that outruns the clock is [held back](../../docs/guide/feeds.md#past-the-peak). No fault was hidden, but the test allowed more than that needs.
- **Fix.** The old rule holds again for live feeds, at every step. The 0.4 s also hold while finals are late. The 40% of one case stay: there the others must wait for a slow feed.
- **Cost.** None.
- **Test.** `PrecedenceTest`, which passed at once.

# After a pause of over 30 s, an open transaction was neither waited for nor named

- **Found by** a model tester, on the preview of 0.6.
- **How it showed.** A node with a young transaction was paused for 40 s. In 3 of 3 runs a window that closed after its return lacked the transaction's row, and named nobody.
- **Cause.** The clock forgot the sender after 30 s, and took it for a load of history when it came back.
- **Fix.** A silent node's writes are remembered until it says that they have ended, or `feed_timeout` passes. One that comes back later is still named, since history no longer decides that. See [the design](../writes-are-known-first.md).
- **Test.** `ASilentNode` in `src/partition/tests/timekeeper_test.cpp`.

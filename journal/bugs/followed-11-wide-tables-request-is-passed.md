# On a table with over 128 leaders, the watermark passed any feed's running request

- **Found by** a model tester, on the preview of 0.6.
- **How it showed.** As [history-3](history-3-steady-feeds-request-is-passed.md), in 15 of 16 rounds on 132 nodes, and with a feed that was not steady.
- **Cause.** A wide table's senders skipped the report that a request was running, to spare its clock.
- **Fix.** That exception is gone. Only progress may still wait for the next periodic report. See [the design](../writes-are-known-first.md).
- **Test.** Those of history-3. No code that announces a write looks at a table's width any more.

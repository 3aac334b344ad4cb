# One late record brought thousands of messages from a view of rows on `PREVIOUS`

- **Found by** a model tester who had not written the code.
- **How it showed.** On a view of rows over one with a `within` of 5 hours, one late record brought a `changed` for 2.2 hours and about 4,500 messages, where two rows had changed.
- **Cause.** The change logs were not asked which windows of a view on a view had changed, so all within reach were read. Only the last 10,000 of those can come as empty windows, and the rest were announced. The logs were not asked about these either, if the node knew what the subscriber had.
- **Fix.** A view on a view asks for its source's touched windows, with its own `WHERE` and the subscriber's policy put in terms of the source's rows. The logs are also asked about the windows that would only be announced.
- **Tests.** `test_a_view_on_such_a_view_is_sent_only_the_windows_that_a_change_touches`.

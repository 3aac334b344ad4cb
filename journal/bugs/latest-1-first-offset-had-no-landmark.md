# A topic that was replaced just after a subscription began went unnoticed

- **Found by** a model, making a loosened test strict again.
- **How it showed.** Under `auto.offset.reset=latest`, a reader that took over before the second commit skipped the new topic's first 100 messages, and reported no loss.
- **Cause.** The first commit had no checksum of the message before it.
- **Fix.** It has one.
- **Cost.** One more fetch at the first start.
- **Test.** `test_a_change_is_noticed_before_any_message_was_read`.

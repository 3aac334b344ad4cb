# A slow subscriber held old and new windows that overlapped

- **Found by** the seeded test of receivers, in 2 of 400 seeds, after another fix had changed its timing.
- **How it showed.** A subscriber acted on a `changed` message only after the view had got other windows. It read those, and kept old ones beside them, so records counted twice.
- **Cause.** The sender took all of a subscriber's windows to be of the query that it had been sent.
- **Fix.** When tumbling windows get other edges, a subscriber that may have had a notice is told to read all retained history again. Repeating just the notices that were given would not survive a resume, since the cursor does not list them.
- **Cost.** That reading. Publications read nothing by themselves, and are not affected.
- **Test.** `Receivers.HearOfEachChangeWithinAMinuteAndEndWithTheView`, and `test_a_notice_that_is_followed_after_a_replacement_is_given_again`.

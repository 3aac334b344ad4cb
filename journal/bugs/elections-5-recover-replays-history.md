# After `recover`, a subscriber was sent the table's whole history twice

- **Found by** a model tester of the fix for [tools-25](tools-25-recover-forgets-a-restatement.md).
- **How it showed.** One that had followed a view for 8 s got 1,200,006 messages for windows that it had never had, and its next final after 88 s.
- **Cause.** A clock that has lost state restates all of time. Subscribers were sent all of that, and `recover`'s own announcement took it in once more.
- **Fix.** That restatement is marked as a precaution. It is sent from where the subscription began, and is not taken into a later one while it is under way.
- **Cost.** A subscriber that resumes by cursor without `from` is still sent the whole history once, since a cursor does not say where it began.
- **Test.** test_a_clocks_loss_sends_a_subscriber_only_its_own_windows_and_those_once, which failed before.

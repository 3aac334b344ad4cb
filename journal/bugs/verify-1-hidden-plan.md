# `millrace verify` told a user without rights "encoded data ends too early"

- **Found by** a model, testing the fixes.
- **Cause.** The command decoded the view's plan, which such a user is not shown.
- **Fix.** It asks a node, which refuses it. A first fix refused in the command itself, also for `watch`. A test then missed the refusal in the audit log.
- **Cost.** None.
- **Test.** `test_commands_tell_a_user_without_the_right_so`.

# A node's loop spun on a notice of a restatement that was taken back

- **Found by** seed 2671 of 3cc2e0c9, which never ended. It was in the middle of an accepted loss.
- **How it showed.** The node's event loop ran `ChangeFollower::announce_overdue` for ever, without waiting.
- **Cause.** That task keeps the restatements that a subscriber has not been told of, and forgot them by number once it had sent a notice. The clock's number had gone back, so the overdue one stayed, and was overdue again at once.
- **Fix.** A notice covers all that were waiting, whatever their numbers.
- **Test.** The seed passes with the fix. It has no test of its own.

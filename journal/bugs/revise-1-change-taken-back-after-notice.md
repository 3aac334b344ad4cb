# A change that was taken back after an overdue notice never came

- **Found by** a model, testing 0.5.0.
- **How it showed.** A subscriber got `changed` after 45 s and read the period again. A window then got its old value back, and no message followed. It was also found as leads-17.
- **Cause.** That notice went round the sender, which went on trusting the digest of what it had sent.
- **Fix.** All notices go through one function, which puts the period in doubt. A change of such a window is read even if the mergers saw no difference. The notice also takes its turn among the messages, does not depend on the outbox having room at a heartbeat, and includes erased windows of roll-ups.
- **Cost.** None.
- **Test.** `LateSubscribersOf.AChangeThatIsTakenBackAfterItsNoticeBringsTheWindowWhole`.

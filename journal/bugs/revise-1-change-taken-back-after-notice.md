# A change that was taken back after an overdue notice never came

- **Found by** a model, testing 0.5.0.
- **How it showed.** A subscriber got `changed` after 45 s and read the period again. A window then got its old value back, and no message followed. It was also found as leads-17.
- **Cause.** That notice went round the sender, which went on trusting the digest of what it had sent.
- **Fix.** All notices go through one function, which puts the period in doubt. A change of such a window is read even if the mergers saw no difference. The notice also takes its turn among the messages, does not depend on the outbox having room at a heartbeat, and includes erased windows of roll-ups.
- **Cost.** None.
- **Test.** `LateSubscribersOf.AChangeThatIsTakenBackAfterItsNoticeBringsTheWindowWhole`.

**The fault run.** Its checker then failed twelve windows that came again unchanged, 46 to 53 s after their last message, in a run whose faults outlasted the 45 s. It did not record `changed` messages, so it could not tell these from needless repeats.
It now records them, and lets a window come unchanged once after a message that names it. Its rows are judged as before.

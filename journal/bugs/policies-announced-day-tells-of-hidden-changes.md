# A `changed` message let the times of hidden changes through

- **Found by** a second reading of [the fix for resumptions](policies-resuming-tells-of-hidden-changes.md), before any release had row policies.
- **How it showed.** A restricted subscriber was told that today had changed, because of a visible record from before its `from`. It then got the windows in which only hidden rows had changed lately, which gave away their times.
- **Cause.** Only unknown windows were tested against the policy, since a known one is compared and sends nothing. But a `changed` message puts its whole day in doubt. So a window that had passed as known came whole if that message overtook it, as it always did within one restatement.
- **Fix.** The windows of a day that is about to be announced count as unknown already. One that a later message overtakes, as while it waits out its 30 s, is looked up in the change logs when it is sent, and is left out if no visible row has changed.
- **Second fix.** Where the change logs cannot tell, as in a view on a view, an overtaken window still came alone. Now it brings all the windows of its day, as any unknown window does.
  - A window that came 30 s after the others stood out too. So of those, only the ones that the subscriber has lately been sent still wait, and not the ones that were merely read.
  - A message can also overtake a window that is being sent. The last check is now made under the sender's turn, and the restatement is planned anew if it fails.
- **Rejected.**
  - Announcing those windows instead. Two of 200 seeds then failed, and rightly: within `restate_within`, the rows must follow.
  - Sending the `changed` message last. It would still overtake the windows that wait.
  - Waiting until all windows of the day are due. Rows then waited twice for 30 s, and one of 200 seeds failed.
  - Sending all of the day at once. Some of its windows would come twice within 30 s.
- **Tests.** The `AnAnnouncedDay` and `AWindowThatIsOvertaken` tests of `UnderAPolicy`, and `UnderAPolicyOnCounts`.

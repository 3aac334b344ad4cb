# Replacing a long view by a short one ended its subscribers

- **Found by** a model tester of the fixes to the cursors.
- **How it showed.** 11 of 16 subscribers of a daily view got 72000 when its windows became a second. 0.3.0 loses 13.
- **Cause.** Their cursors are at midnight, so they claim every short window since. The daily view had kept those records, and retention took them while
  they were read.
- **Fix.** The clock goes on holding retention back by the old size, for one old window and at most an hour. Giving up the claim instead would have skipped windows unseen.
- **Cost.** The disk space comes free that much later, unless the view is dropped. A cursor that is first used after that is refused, as any that retention has passed.
- **Test.** Deliveries.ACursorOutlastsAShorterReplacementThatFreesRetention. It now lets retention run, where it had deleted by a command that no view holds back.

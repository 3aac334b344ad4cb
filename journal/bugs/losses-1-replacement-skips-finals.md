# After a view was replaced by a shorter one, subscribers could skip its finals

- **Found by** a model tester of the fixes to the cursors.
- **How it showed.** A view went from windows of a second to a day, and back. Its subscriber got no final until midnight, and no error. So did one that had
  begun on the daily view.
- **Cause.** To have no claim to an open window that retention had cut into, a cursor was moved to that window's end, in the future. The fixes of ops-3,
  core-23 and core-27 all did that. Under shorter windows it passed for the last final.
- **Fix.** A cursor is never moved. It carries the time from which it claims windows, for as long as a cut one is ahead.
- **Cost.** Such a cursor has a fifth part.
- **Test.** Deliveries.ASubscriberThatBeganInACutWindowMissesNoFinalOfAShorterReplacement, which was seen to fail first.

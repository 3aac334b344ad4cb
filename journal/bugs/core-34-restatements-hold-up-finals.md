# Restatements held up a subscriber's live finals

- **Found by** a model tester of the views, twice on a busy machine, as delivery-1. A model tester of the core then showed it every time.
- **How it showed.** No final came for 31 s after one restatement of 298,000 windows, and finals were 11 to 19 s late under ten small ones a second.
- **Cause.** A subscription sent every restated window before any new final, however many there were and however long they took to read.
- **Fix.** Restated windows are sent by a task of their own, and after 2 s new finals go beside it. The cursor already told the two apart. Nothing overtakes an accepted loss,
  which may void finals. The first try stopped that task for each turn of the finals, which [starved it](spool-1-restatement-never-arrives.md).
- **Cost.** A final can come before an earlier window's restatement, and a window that closed just before a restatement can come as `restated` twice.
- **Test.** `Restatements.LiveFinalsOvertakeOneThatTakesLongToSend`, which was seen to fail first.

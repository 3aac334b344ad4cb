# Restatements held up a subscriber's live finals

- **Found by** a model tester of the views, twice on a busy machine. Two simulated tests then showed it every time.
- **How it showed.** Under frequent restatements, subscribers got no new final for 30 to 60 s.
- **Cause.** There were two. A subscription sent every restated window before any new final, however many there were and however long they took to read. And a
  recomputation began again whenever a restatement of any period had been issued and done since its start, so one that took longer than the time between two never ended.
- **Fix.** Once a final has waited 2 s, finals and restated windows take turns of 2 s. The cursor already told the two apart. Nothing overtakes an accepted loss,
  which may void finals. A recomputation that meets a restatement takes its answer anyway, and then asks the clock whether any has touched its period.
- **Cost.** A final can come before an earlier window's restatement, and a window that closed just before a restatement can come as `restated` twice. Such a recomputation
  reads the clock once for each scan.
- **Test.** `Restatements.LiveFinalsOvertakeOneThatTakesLongToSend` and `ThoseOfOtherPeriodsDoNotKeepALargeWindowFromBeingRecomputed`, both seen to fail first.

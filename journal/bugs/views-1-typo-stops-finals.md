# A typo in one view's filter stopped all finals of its table

- **Found by** a model tester of the views.
- **How it showed.** After `WHERE s ~ '(a'` in one view, the others had 0 of 8 finals, with no error. A set kept the bad term after the view was dropped.
- **Cause.** As in [the aborts](views-11-bad-zone-aborts.md), but the leaders compiled it, and one set's error failed the request for all sets.
- **Fix.** That fix, and a leader answers for each set on its own: one that it cannot compile comes back with its error. The pane format is 5, so old layouts
  with such a term are planned again.
- **Cost.** `PanesFound` has an error. After the upgrade each view reads one window's length of records.
- **Test.** `Containment.AStoredViewWithABadPatternFailsAlone`, `Containment.ALeaderRefusesJustTheSetThatGoesByOtherRulesForZones`.

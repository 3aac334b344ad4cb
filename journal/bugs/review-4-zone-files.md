# One node's zone files changed finals, or hung views

- **Found by** a model's review of the code.
- **How it showed.** With other rules on one node, finals of 228, 288, 288 became 297, 288, 219. Without a zone's file, summer time was lost or the table's
  views hung.
- **Cause.** Each node read zones from its own machine, so an update of the system was a hidden input of panes.
- **Fix.** The build compiles `tzdata.zi` into the program. A pane set whose views use a zone carries the id of those rules, so panes under other rules are
  never reused, and a leader with other rules refuses that set alone. Storing rules with each view was rejected: its future days would never follow a change in
  the law. So was refusing the node, which would turn an update of the system into an outage.
- **Cost.** The program is about 1 MB larger. New rules need a new build, and views with zones wait while nodes differ. Those rules then also apply to history
  that is computed again.
- **Test.** `test_a_machines_zone_files_change_no_answer`, `Containment.ALeaderRefusesJustTheSetThatGoesByOtherRulesForZones`,
  `Layouts.OneThatWasPlannedWithOtherRulesForZonesIsPlannedAgain`.

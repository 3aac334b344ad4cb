# Four fixes had no test but a seed

- **Found by** a model's review of the simulation's journal.
- **How it showed.** A seed does not repeat once the code changes, so each fix could have been undone unnoticed.
- **Cause.** No directed test had been written.
- **Fix.** Each has one. The last three failed with their fix taken out. The roll-up's test at first read nothing from disk, as a few saved windows live in the manifest.
- **Cost.** None.
- **Test.**

  | fix | test |
  |---|---|
  | A restarted leader commits what its machine has seen | Losses.ALeaderThatRestartsGivesItsSnapshotToTheOnlyOtherVoter |
  | A rebuild forgets damage in entries that it needs again | Replication.AMachineThatIsRebuiltFromBeforeADamagedEntryStillGetsIt |
  | A saved window's failed read is asked for again | Rollups.ASavedWindowThatADiskFailsToReadIsAskedForAgain |
  | A merger publishes restated panes only once it has heard of the end | Restatements.NorDoesItPublishThemAsFinal |

# `recover` could not resume a survivor that was catching up

- **Found by** a model tester of the storage.
- **How it showed.** The other two nodes died while it fetched a snapshot. `recover` said that it could carry on, and the partition never did, though its disk had
  300,000 records.
- **Cause.** Its log had been restarted far ahead of its files. It won the election by that log, and waited for a snapshot that nobody had.
- **Fix.** `recover` sees that no survivor can supply what one lacks, and has the one that reaches furthest go on alone. That one installs its own snapshot, since
  its memory may rely on entries that are gone, and restarts its log there. Its files can hold rows of later entries, and would take new ones at those indexes for
  replays, so a leader elected after a loss first fills its log past them. This also covers a survivor that has its files and no log. A damaged survivor is reported.
- **Cost.** All the table's windows are restated.
- **Test.** The CatchingUp unit tests, and test_a_survivor_that_awaits_a_snapshot_goes_on_from_its_files.

# An empty replica could win the election that `recover` had meant for the survivor

- **Found by** a model developer, when test_a_survivor_that_awaits_a_snapshot_goes_on_from_its_files failed twice on a busy machine.
- **How it showed.** `recover` said that all groups had resumed, and 370 of the survivor's 500 records were left: one partition was empty.
- **Cause.** A survivor that goes on from its files first gives up its log. In the moment before it stood, an empty replica's trial found its log as good, and had
  the votes of all three. This was read from the code, and shown by a unit test.
- **Fix.** A survivor supports no replica that it has given up. One with files and no log supports none that lacks what they hold, which covers a crash in that moment.
- **Cost.** A group in which every log is gone waits for `recover`, which picks the best files.
- **Test.** Clauses.ASurvivorThatGoesOnAloneSupportsNoneThatItHasGivenUp and Clauses.AReplicaWithFilesAndNoLogSupportsNoneThatLacksWhatTheyHold, which failed before.

# A cursor that was 20 restatements old failed with 72000

- **Found by** a model tester of the fixes to the cursors.
- **How it showed.** After some hundred restatements, a subscriber was taken to have missed one that it had got, whose window had expired.
- **Cause.** The fix of core-21 spread all 32 entries over the table's history, so even recent ones were folded.
- **Fix.** The newest 32 are never folded, and 32 more cover the rest. Of those, it also prefers pairs that expire at about the same time.
- **Cost.** The clock's marks can have twice as many restatements.
- **Test.** TimekeeperTest.AnOldCursorIsNotTakenToHaveMissedMuchOlderRestatements, whose new check was seen to fail first. OldRestatementsAreFoldedIntoOne
  now expects 64 entries.

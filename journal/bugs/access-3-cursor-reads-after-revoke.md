# A cursor read new rows after REVOKE or DROP VIEW

- **Found by** a model tester of access.
- **How it showed.** A held cursor began its scan at the first FETCH, long after a REVOKE. A subscription went on reading through a dropped view once the user
  had made one of that name.
- **Cause.** Only subscriptions checked rights again, and they judged a dropped relation by whatever had its name.
- **Fix.** Every query checks after each batch, and before each error, by the committed catalog. It keeps the definitions that it was bound with. A right on a
  view counts only while that view is unchanged, and otherwise the user needs what the old query reads. Checking by id alone would have let an owner replace the
  view with a harmless one. Only a subscription's own view and the reference tables that it follows are looked up by name, among their own kind.
- **Cost.** A running query ends at a REVOKE, or when its node can confirm no rights for 5 s.
- **Test.** RevocationTest.ACursorReadsNothingAfterARevoke and AViewThatTakesADroppedOnesNameGivesNoRightToIt.

# ADD COLUMN's error advised dropping a roll-up

- **Found by** a model tester who acted as a user.
- **How it showed.** Doing as it said left 10 of 60 days.
- **Cause.** All views got the same advice.
- **Fix.** For a roll-up the error says to leave the field in the open column, and that DROP would delete the saved windows. There is still no way to add that
  column and keep the roll-up.
- **Cost.** None.
- **Test.** DefinitionTest.NoAdviceDeletesARollup.

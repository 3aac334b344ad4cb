# Replacing an old roll-up succeeded, and changed nothing

- **Found by** a model tester of the operator's tools.
- **How it showed.** The changelog said to replace a view to give it the new meanings. A roll-up kept the old ones, without a word.
- **Cause.** A roll-up cannot be replaced, but running its own statement again must succeed, so that a setup script can be.
- **Fix.** The statement warns, and says to rename the roll-up and create another. So does the manual. Its saved windows are finals, so it cannot take new
  meanings itself. See [K17](K17-old-meanings-unseen.md).
- **Cost.** None.
- **Test.** `DefinitionTest.ARollupThatAnOlderReleaseStoredKeepsItsMeaningAndItsStatement`, whose last check is expected to fail.
- **Since.** Such views are restated: see [one meaning](../one-meaning.md).

# A replacement that committed beside `CREATE PUBLICATION` stopped the publication

- **Found by** a model tester who had not written the code. The replacement hid a key, and both statements succeeded.
- **Cause.** Each checked the other only as it ran. Policies had the same gap.
- **Fix.** The catalog [checks each commit](../valid-at-commit.md).
- **Test.** `ValidityTest.APublishedViewKeepsShowingItsKeys` and `APolicyNamesOnlyKeysWhateverCommitsBesideIt`.

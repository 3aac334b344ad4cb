# A restatement stopped a large roll-up

- **Found by** a model tester of the operator's tools.
- **How it showed.** After one record was restated, its other windows could not be read either.
- **Cause.** Saved windows are not trusted until the restated ones are saved again, and that met [K24](K24-window-too-large-to-save.md).
- **Fix.** That one's.
- **Cost.** Its windows cannot be read until the restated one has been saved.
- **Test.** Rollups.AWindowThatIsTooLargeForOneNodeIsSavedInPartsAndInOrder.

# A large roll-up could not be read after a restore

- **Found by** a model tester of the operator's tools.
- **How it showed.** Each window gave 53200, and none was saved again.
- **Cause.** A restored view saves its whole windows anew, and met [K24](K24-window-too-large-to-save.md).
- **Fix.** That one's.
- **Cost.** Such a window cannot be read until it has been saved.
- **Test.** Rollups.AWindowThatIsTooLargeForOneNodeIsSavedInPartsAndInOrder.

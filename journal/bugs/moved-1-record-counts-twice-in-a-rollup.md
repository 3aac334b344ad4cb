# A roll-up counted a record twice, or not at all, while it changed its group

- **Found by** a model, testing the fixes.
- **How it showed.** Meters moved between feeders. In 31 of 163 reads a saved window's counts added up to 18, 19 or 21, and not 20. 0.5.0 has it too.
- **Cause.** A patch names the touched groups at one moment, and reads some of them again at a later one. A move in between reached only one of its two groups. A saver could store such a window until its next patch.
- **Fix.** After reading groups again, the patcher asks whether that window has lost a record since the changes were collected. If so, and it has not taken the later changes out exactly, the window is computed whole. Groups by the primary key's columns need no check.
- **Cost.** One more pull of changes for such a patch, and a computation where corrections of one window keep coming.
- **Test.** `views/test_moved_records_in_rollups.py`.

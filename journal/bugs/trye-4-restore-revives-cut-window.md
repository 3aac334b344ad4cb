# A restore brought back a row that 0.5.0 had blanked

- **Found by** a model, testing the first fixes of erasure.
- **How it showed.** 0.5.0 erased with a `before` that cut a window without records. A restore of an earlier backup had the key's row of that window.
- **Cause.** The fix of [leads-12](leads-12-restore-and-cut-window.md) spared every cut window, trusting that it could be computed. 0.5.0 never checked that.
- **Fix.** A restore copies only windows that it cannot compute, and blanks a cut one for an erasure that came after the backup. Today's `erase` passes such a window only if the key has no row in it, so both releases' results are repeated.
- **Cost.** None.
- **Test.** test_a_restore_blanks_the_cut_window_that_it_blanked, and LaterErasures.BlankACutWindowThatWasBackedUpBeforeThem.

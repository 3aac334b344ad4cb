# Saved windows that a loss took whole read as empty

- **Found by** a model, testing 0.5.0.
- **How it showed.** The only surviving replica of a roll-up had missed ten hours, whose records had since expired. After `recover --accept-loss` a sum left them out, with no error.
- **Cause.** Only a head that had outlived its rows told of a loss, and an empty window has no head either.
- **Fix.** The table's clock keeps the ends of the first and last windows that were written. After a loss, the saver compares that with the newest head that is left, and saves the windows in between as failed, unless it can compute them. Reads of those wait for it.
  If only the clock went back with them, the cutoff stands in for the last window.
  After an upgrade, a saver reads the two ends from the heads. While the clock has not been told, every window after the newest that is left counts as lost, up to where the roll-up had saved. If none is left, the last 100,000 do.
  A restatement of an older window that went with the same entries is not noticed. Nor is a loss that takes the table's clock and every partition's cutoff too, since nothing then says that there ever were records.
- **Cost.** Seventeen bytes for each roll-up in the clock's state, and a head for each lost window. Windows in the gap that were empty fail too.
- **Test.** test_saved_windows_that_a_loss_took_whole_fail, also with windows that 0.5.0 saved.

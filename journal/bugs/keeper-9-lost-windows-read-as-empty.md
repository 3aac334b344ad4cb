# Saved windows that a loss took whole read as empty

- **Found by** a model, testing 0.5.0.
- **How it showed.** The only surviving replica of a roll-up had missed ten hours, whose records had since expired. After `recover --accept-loss` a sum left them out, with no error.
- **Cause.** Only a head that had outlived its rows told of a loss, and an empty window has no head either.
- **Fix.** The table's clock keeps the ends of the first and last windows that were written. After a loss, the saver compares that with the newest head that is left, and saves the windows in between as failed, unless it can compute them. Reads of those wait for it.
  A restatement of an older window that went with the same entries is not noticed. Nor is a loss of windows that were all written before the upgrade was finalized, or one that takes the table's clock and every partition's cutoff too. If only the clock went back with them, the cutoff stands in for the last window.
- **Cost.** Sixteen bytes for each roll-up in the clock's state, and a head for each lost window. Windows in the gap that were empty fail too.
- **Test.** test_saved_windows_that_a_loss_took_whole_fail.

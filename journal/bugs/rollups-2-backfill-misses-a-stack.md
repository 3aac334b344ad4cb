# Records loaded under a longer retention missed a stacked roll-up

- **Found by** a model, testing 0.5.0.
- **How it showed.** The readings stopped at noon, and retention took the morning's records and hours. After the retention was lengthened the afternoon was `saved`, but the day kept 24 kWh in place of 48.
- **Cause.** The hours went by `expiring_before`, which a longer retention takes back, while records are refused by the cutoff. The same happened to a day that had been saved from its records before its source became a roll-up, since stacked roll-ups froze no time.
- **Fix.** A source keeps its windows until the cutoff has passed the stacked window. If no record takes the cutoff there, the clock does, once the whole window is past both retentions. A stacked roll-up freezes the windows that began before its source's first. See [The boundary of retention](../retention-boundary.md).
- **Cost.** A source's windows can stay for one stacked window longer. On a table whose records have stopped, `retained_from` can be the end of such a window.
- **Test.** test_a_backfill_is_refused_or_reaches_a_stacked_rollup, of which two cases fail on 0.5.0.
  One case has a source that becomes a roll-up later. A dimension's change was also seen to warn of the stack's expired windows then, which had been doubted.

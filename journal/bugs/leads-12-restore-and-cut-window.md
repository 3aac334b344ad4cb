# A restore had a row that the original had lost

- **Found by** a model, testing 0.5.0.
- **How it showed.** A backup was taken during an erasure with `before`. Its restore kept the cut window's row, which the erasure had blanked.
- **Cause.** The restore had to guess whether the erasure had blanked or restated that window.
- **Fix.** Neither blanks a cut window now, so there is nothing to guess. The call in the first report is refused. A restore also gives a colocated dimension the receipts that only its table had.
- **Cost.** A restore keeps a cut row that an erasure of 0.5.0 blanked, with both shares.
- **Test.** LaterErasures.SpareAWindowThatAlsoCountsLaterRecords, and test_without_records_a_cut_window_is_computed_from_a_finer_one_or_the_call_is_refused.
  The first report's script now ends at that refusal. It passes with `before` at the window's edge, and with 40 dimensions that keep the call busy until its node is paused.

# `verify` failed on a right view whose window had 400,000 rows

- **Found by** a model tester of the operator's tools.
- **How it showed.** With `--memory 256MiB` it exited 1 with "too many groups", though `SELECT` read the window.
- **Cause.** It held the published rows and the recomputed ones whole, at once.
- **Fix.** It keeps a 64-bit hash of each row, page by page and slice by slice, and compares those. A recomputation that runs out of memory is an error, not a
  wrong window.
- **Cost.** The order of rows is compared only for a top.
- **Test.** `Deliveries.AWindowIsVerifiedThoughItsRowsDoNotFitInMemoryAtOnce`.

# A roll-up could not save a window that was too large for one node

- **Found by** the project's own list of known issues.
- **How it showed.** Nothing more was saved, and no record expired. For a top, this is also N15.
- **Cause.** A window that the mergers no longer held was computed whole, on one node.
- **Fix.** It is saved in parts. Slices go by hash and a final's rows by key, so each part scans all slices and keeps the next rows that fit.
  A top's parts go in the order of its ranks, and each takes up the count where the last left off.
- **Cost.** Such a window takes several scans for each part.
- **Test.** Rollups.AWindowThatIsTooLargeForOneNodeIsSavedInPartsAndInOrder. For tops,
  test_a_top_with_more_ties_than_fit_a_node_is_saved and test_ranks_run_on_across_the_parts_of_a_large_top, which failed before.

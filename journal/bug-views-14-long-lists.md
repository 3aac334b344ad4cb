# Views with long lists took nodes to four times their memory

- **Found by** a model tester of the views.
- **How it showed.** 68 views, each with its own list of 1,000 meters and created two a second, took nodes with `--memory 256MiB` to 1 GB.
- **Cause.** The views shared a pane set. Each new one replaced it by a set with all the lists so far, and leaders keep a replaced set compiled for up to
  two minutes. So memory grew with the square of the views.
- **Fix.** Views with long lists no longer share, so memory grows only with the lists. Forgetting replaced sets at once was tried first, and
  left 698 MiB for 100 views. Some 300,000 constants still overran 256 MiB, since a node holds several copies of each. Charging them would free nothing, so `CREATE` now refuses
  a view with which the stored plans would pass a 128th of `--memory`.
- **Cost.** Each such view tests every record against its own list, where one search served all. 256 MiB hold about 75,000 constants. The limit is that of the node
  which takes the statement, and statements that run at once can pass it together. Views that are stored already stay.
- **Test.** `test_a_long_list_is_not_copied_into_the_pane_sets_of_later_views`; and `test_views_with_long_lists`.

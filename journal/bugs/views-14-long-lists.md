# Views with long lists took nodes to four times their memory

- **Found by** a model tester of the views.
- **How it showed.** 68 views, each with its own list of 1,000 meters and created two a second, took nodes with `--memory 256MiB` to 1 GB.
- **Cause.** The views shared a pane set. Each new one replaced it by a set with all the lists so far, and leaders keep a replaced set compiled for up to
  two minutes. So memory grew with the square of the views.
- **Fix.** Views with long lists no longer share, so memory grows only with the lists. Forgetting replaced sets at once was tried first, and
  left 698 MiB for 100 views. Some 300,000 constants still overran 256 MiB, since a node holds several copies of each. Charging them would free nothing, so `CREATE` now refuses
  a view with which the stored plans would pass a 128th of `--memory`. That was at first checked only when the view was bound, so open transactions could pass it together, and views that were
  stored with more memory went unchecked: 100 lists took a node of 256 MiB to 459 MiB, and a read timed out. Now the catalog checks it as it applies the change, and a node runs stored views only up
  to three times the limit, the smallest first.
- **Cost.** Each such view tests every record against its own list, where one search served all. 256 MiB hold about 75,000 constants. The limit is that of the node
  which takes the statement, which is one more field in the catalog's log. A stored view beyond three times the limit fails until there is room.
- **Test.** `test_a_long_list_is_not_copied_into_the_pane_sets_of_later_views`, `test_views_with_long_lists`, `test_transactions_do_not_pass_the_limit_on_plans_together`
  and `test_a_stored_view_that_is_far_past_the_limit_on_plans_fails_alone`.

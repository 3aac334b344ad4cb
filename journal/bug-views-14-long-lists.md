# Views with long lists took nodes to four times their memory

- **Found by** a model tester of the views.
- **How it showed.** 68 views, each with its own list of 1,000 meters and created two a second, took nodes with `--memory 256MiB` to 1 GB.
- **Cause.** The views shared a pane set. Each new one replaced it by a set with all the lists so far, and leaders keep a replaced set compiled for up to
  two minutes. So memory grew with the square of the views.
- **Fix.** In part. Views with long lists no longer share, so memory grows only with the lists. Forgetting replaced sets at once was tried first, and
  left 698 MiB for 100 views. The constants are still not counted against `--memory`: some 300,000 overrun 256 MiB.
- **Cost.** Each such view tests every record against its own list, where one search served all.
- **Test.** `test_a_long_list_is_not_copied_into_the_pane_sets_of_later_views`; and `test_views_with_long_lists`, expected to fail.

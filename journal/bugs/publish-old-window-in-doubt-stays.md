# A replaced view's last old window stayed at a destination after a failover

- **Found by** a run of the cluster tests with stalls. A model found the cause.
- **How it showed.** `test_changes_reach_whole_windows_before_the_first_common_edge` failed in 1 run of 72. A view had gone from 2 days to 7, and the topic had both the last week and the last 2 days, which overlap. So it summed to 601, and not 581.
- **Cause.** A new sender starts from the position that was last saved, and takes back each window in doubt once its cursor passes that window's end. An old window that ended after the last new one was passed only when the next new one closed.
- **Fix.** It takes back those that end before the next window of the present query. That changes nothing unless the edges have changed.
  The test's set-up also waits until positions are saved, since it needs the old windows to stay.
- **Cost.** An old window in doubt can leave before the new one that covers it has closed.
- **Test.** `test_a_new_sender_takes_back_an_old_window_that_a_new_one_overlaps`, seen to fail without the fix.

# Destinations keep erased rows of a view that got other windows

- **Found by** a model, testing the fixes.
- **How it showed.** A published view got other windows, retention took its oldest records, and a meter was erased. After 70 s the webhook and the topic still had rows of it that the view had lost.
  Those were the saved windows of a view that then became a roll-up, or of a view on a roll-up. After a change from sliding 14 days to single days, they were 13 days that had all their records.
  It makes no difference that a window had been exchanged before. 0.5.0 removes those rows, and so does this release if the windows stay.
- **Cause.** `Sender::begin_exchange` drops every altered window through `former_edges_through`, also those of `erased_windows`. It puts back only the exchanged ones after `FormerEdges::cut_by`,
  which lies up to one old window after the cutoff. The publication gets a notice for the others, which it does not pass on. This came with the fix of field-1.
- **Fix.** A publication also exchanges the windows of `erased_windows`, and a roll-up's cut lies where its saved windows begin. Unless both the old and the new windows tumble, altered windows before the cut are sent too.
  Between tumbling windows that would put new ones beside the old one that retention has cut, and count their records twice.
  That left new windows that had been exchanged before retention cut the old one, since the cursor could not tell. So an exchange now runs from the change to the last old window, and one time in the cursor divides the two kinds.
- **Cost.** The first change of an old window has all later old ones exchanged, and an erasure a replaced view's saved windows. A new window takes the place of an old sliding one with the same end, even if retention has cut that.
- **Test.** None since 0.6, in which [no windows are exchanged](../fixed-window-edges.md).
- **That was not enough,** as a model found, testing the fixes. A view went from 2 days to 7, and retention then cut 11 days before a common edge. The view shows the last week before that edge, but no change of it is sent.
  After a correction the view had 71, and the webhook and the topic still had the old window's 20 after 62 s. 0.5.0 sends the 71. An erased key's rows stay likewise, also in old windows that have all their records.
- **Second fix.** The exchange now begins where the last old window that retention has cut ends, and [a bridge](../what-receivers-hold.md#the-bridge) covers the time to the next new edge.
  So every window at the destination that has all its records follows them. [exchange-3](exchange-3-change-within-a-cut-window.md) is about the one that has not.
- **Its cost.** The destination gets one window that is shorter than the view's.
- **Its tests.** `test_changes_reach_whole_windows_before_the_first_common_edge` and `test_windows_without_a_common_edge_count_each_record_once`.

# No change reaches the time of an old window that retention has cut

- **Found by** a model, fixing [exchange-1](exchange-1-erased-rows-stay-near-retention.md).
- **How it shows.** A published view goes from fortnights to days, and retention takes the first week of a fortnight before any change has had it exchanged. The view shows the second week's days, but a correction of one is not sent.
  The destination keeps the fortnight as it was, just as it would if the view had not been replaced.
- **Why no exchange could be right.** The fortnight's row is all that is left of the first week. It cannot be divided, since a maximum or a row under `HAVING` does not tell the first week's share. So a sender has three choices.
  It can send the day beside the fortnight, as 0.5.0 did, and that day then counts twice (field-1). It can take the fortnight back, and every key then loses a week for good. Or it can leave it, which is wrong by just the correction.
  Exchanging each window before retention cuts it does not help the one that is already cut when the view is replaced, and would send every final again.
- **Why the publication did not stop there.** An erasure reaches the oldest records, and the cutoff is nearly always within a window. So the first erasure after almost any change to shorter windows would stop the live finals.
  The operator could then only give that same change up, and a `from` that is no common edge would miscount other keys' records too.
- **What was mended.** After several changes of tumbling windows, the gap lasted to an edge that all the old ones share. It is now just the one window, by [the fix of exchange-4](exchange-4-old-windows-without-a-common-edge.md).
- **Fix.** A view's [window edges never change](../fixed-window-edges.md), so nothing is exchanged.
- **Test.** `test_a_replacement_must_keep_the_windows` in `publications/test_replaced_views.py`.

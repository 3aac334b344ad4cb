# A webhook misses the window that bridges from the old ones

- **Found by** a model, testing the fix of [exchange-4](exchange-4-old-windows-without-a-common-edge.md).
- **How it shows.** A published view got windows of 7, 11, 5, 2 and 3 s in turn, under a retention of 25 s, while nodes were killed. The webhook was told to clear the old window from 16 to 18, and got the new one from 17 to 20, but never the bridge from 16 to 17.
  That happened in 2 of 120 tables. Before the fixes of exchange-4 and of windows in doubt, the same script failed in 36 of 48.
- **Cause.** Unknown. By a guess, the cutoff passes the bridge while the windows are being exchanged.
- **Fix.** A view's [window edges never change](../fixed-window-edges.md), so nothing is exchanged.
- **Test.** `test_a_replacement_must_keep_the_windows` in `publications/test_replaced_views.py`.

# Receivers kept the windows of a replaced view

- **Found by** a model, testing 0.5.0, and another as wires-2.
- **How it showed.** A published view went from 15 to 30 minutes. After an erasure the receiver still had half of the erased meter's energy, and 120 kWh for a meter with 80. Even without a change, the first new window overlapped the last old ones.
- **Cause.** A change was mapped to the present query's windows only. Nothing recorded the old edges, or how far a subscriber had got with them.
- **Fix.** The catalog keeps the former windows, and a cursor says how far its subscriber may have them. A change there, or an overlap, exchanges the old windows for new ones between two common edges. See [What receivers hold](../what-receivers-hold.md).
- **Cost.** A publication reads and sends those windows again. Until an upgrade is finalized, a view cannot get other windows.
- **Test.** `publications/test_replaced_views.py`, and `Receivers` in `window_test`.

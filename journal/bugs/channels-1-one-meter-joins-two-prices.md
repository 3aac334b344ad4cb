# A saved window joins two prices to one meter's channels

- **Found by** a model, following up a corner that [the fix of joins-4](../one-version-of-a-dimension.md) had left.
- **How it shows.** A roll-up by meter and channel joins a colocated price. While one channel was corrected and the prices changed, 60 of 225 reads gave a meter's channels different prices. No recomputation gives that.
- **Cause.** A patch reads the records of the groups whose changes it cannot subtract, and those are then of a later moment than the others. That was checked only if a record can move between groups.
- **Fix.** Leaders say whether a dimension's change is among the later ones. If so, and a key's records are in several groups, the window is computed whole.
- **Options.** Doing that after any later change would have corrections alone rewrite a month of every meter. A pinned read would spare a reader the computation, but not the saver, which must stop at a restatement.
- **Test.** `test_all_channels_of_a_meter_join_one_price_in_a_saved_window`, which failed three times of three before.

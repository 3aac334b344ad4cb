# A first view made right after `recover` withdraws its finals and sends them again

- **Found by** a model tester of the fix of [tools-41](tools-41-view-placed-on-nodes-given-up.md). 0.3.0 has it too, with four nodes.
- **How it showed.** A subscriber got five finals, the same five as `restated` without rows, and the finals again. One without `from` got 10,000 empty windows and then all history.
  A view that was made 3 s later was sound.
- **Cause.** A loss carries the table's seal, which is the beginning of time while it has no view. `recover` returned about 0.6 s before the loss was done. A subscription that begins
  in between is told of the loss, and withdraws every final after that seal.
- **Fix.** Once all groups run, `recover` waits until the clock of each table that it resumed has no loss running, for up to 15 s in all.
- **What is left.** A first view that is made while the loss runs: during `recover`, after one that left groups waiting, could not reach a clock or used up those 15 s, or after a loss that
  the cluster found by itself. Ending that means changing the seal that a loss carries, in the clock, which was not tried.
- **Cost.** `recover` takes up to about a second longer, and at worst 15 s and one call to a clock.
- **Test.** `test_a_first_view_made_around_recover_sends_each_final_once`. Its case `after` failed before, and `during` is expected to fail.

This is the state of 0.4.0. No final is now made while a loss is unfinished, and a subscriber that begins then has none to withdraw.

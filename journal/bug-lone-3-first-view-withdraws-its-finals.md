# A first view made right after `recover` withdraws its finals and sends them again (open)

- **Found by** a model tester of the fix of [tools-41](bug-tools-41-view-placed-on-nodes-given-up.md). 0.3.0 has it too, with four nodes.
- **How it showed.** A subscriber got five finals, the same five as `restated` without rows, and the finals again. One without `from` got 10,000 empty windows and then all history.
  A view that was made 3 s later was sound.
- **Cause.** A loss carries the table's seal, which is the beginning of time while it has no view. `recover` returns about 0.6 s before the loss is done. A subscription that begins
  in between is told of the loss, and withdraws every final after that seal.
- **Fix.** None yet.
- **Cost.** None.
- **Test.** `test_a_first_view_made_right_after_recover_sends_each_final_once` is expected to fail.

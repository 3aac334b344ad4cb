# A restored total changed unheard

- **Found by** a model tester, as a remainder of [trya-2](trya-2-reset-total-changes-unheard.md).
- **How it showed.** A saved total of 15 kept an erased share, and its table was backed up and restored. After `RESET (retention)`, a `SELECT` gave 7, while a subscriber and a webhook still held 15 after 70 s.
- **Cause.** The reset named the clock's erased windows again, and a backup does not carry that history.
- **Fix.** [A total follows its source](../totals-follow-their-sources.md), so the erasure lowers it to 7, and neither a restore nor a reset changes it.
  A table that 0.5.1 restored can still have such a total. There a reset has subscribers read all expired time again.
- **The tester's script** first waits for totals of 15 after the erasure, so it gives up on this fix, with and without its control. With 7 in that place it passes.
- **A second reader** agrees that the script's 15 is the rule that was given up, and that the check after it is untouched: with 7, the view, the subscriber and the webhook agree after the reset.
  That reset no longer changes any total, so the script now proves little. The second test below has the case that is left, in which it does.
- **Test.** test_an_erasure_lowers_it_and_says_so, and test_subscribers_hear_when_a_share_that_0_5_1_restored_goes.

# In a mixed cluster, a stacked roll-up kept an erased share

- **Found by** a model, testing the first fixes of erasure.
- **How it showed.** An upgraded node ran `erase` with a `before` that cut a daily window on an hourly roll-up. The day kept the key's row.
- **Cause.** The call left that window to its saver, and a saver of 0.5.0 does not compute it again.
- **Fix.** Such a call is refused until the upgrade is finalized. Blanking the row, as 0.5.0 did, would lose the next customer's share.
- **Cost.** That refusal, also when all nodes are upgraded.
- **Test.** test_a_cut_that_its_savers_would_not_follow_waits_for_the_upgrade.

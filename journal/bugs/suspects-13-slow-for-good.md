# suspects-13: a view that one burst made slow keeps its own scans

- **Found by** a model tester on commit 6ac57f47.
- **How it showed.** Each record was still scanned twice, a minute after every merger had changed.
- **Cause.** Each pull copied the flag to the leader, which told it to each new merger. Nothing ever cleared it.
- **Fix.** Only a scan sets a leader's flag, and it lapses after 20 s. A scan that is apart renews it while its records are dear. A merger asks for the set with the others again every 20 s, and a leader that still has the flag refuses without a scan. So a set that stays slow costs the others nothing.
- **What is left.** A set whose slow records come more than 20 s apart spends its allowance in the shared scan each time, as it did the first time.
- **Test.** `SlowViews.ASetThatOneBurstMadeSlowSharesItsScansAgain`.

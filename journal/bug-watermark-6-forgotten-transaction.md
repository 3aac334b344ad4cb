# A forgotten transaction stopped finals again at each failover

- **Found by** a model tester of the fixes to the watermark, before their release.
- **How it showed.** Its hold had run out, and began anew when the clock's leader restarted.
- **Cause.** Only the leader knew a hold's age.
- **Fix.** Senders report it. Still open: no view names a transaction as what holds the watermark.
- **Cost.** A few bytes in each report.
- **Test.** TimekeeperTest.AFailoverDoesNotRenewAHoldThatHasRunOut. Expected to fail: test_a_transaction_is_shown_to_hold_the_watermark.

# A forgotten transaction stopped finals again at each failover

- **Found by** a model tester of the fixes to the watermark, before their release.
- **How it showed.** Its hold had run out, and began anew when the clock's leader restarted.
- **Cause.** Only the leader knew a hold's age.
- **Fix.** Senders report it. While such a hold keeps the watermark back, `millrace.feeds`, `status` and `waiting_for` say so.
- **Cost.** A few bytes in each report.
- **Test.** TimekeeperTest.AFailoverDoesNotRenewAHoldThatHasRunOut, and test_a_transaction_is_shown_to_hold_the_watermark.

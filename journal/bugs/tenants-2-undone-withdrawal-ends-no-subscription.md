# A withdrawal of single sign-on that was soon undone ended no subscription

- **Found by** a model tester who had not written the code.
- **How it showed.** `REVOKE oidc_login` and then `GRANT oidc_login` left a token's subscriptions running, in 8 of 8 tries. So did a change of `oidc.audience` and back.
- **Cause.** A login compared the present membership and settings with its own, and a subscription does that only as its events come. The change left no trace.
- **Fix.** Any change by which a user loses the role, and any change of the settings, raises the count of revocations of the users concerned, as a lock does. It is found by comparing the states, so roles in between and `DROP ROLE` count too. A count of its own would have been a new stored field. Sharing this one also ends a member's SQL session that began with a password which has since changed, as the revocation of any token does.
- **Tests.** `test_a_withdrawal_that_is_undone_still_ends_a_subscription`.

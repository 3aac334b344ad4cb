# An erasure during a leap of the clocks dropped a year of readings

- **Found by** a model, testing 0.5.0.
- **How it showed.** Most clocks were a year ahead during `erase`. Afterwards the key's new records were `erased`.
- **Cause.** The rule ended at the cluster's time, which nothing had confirmed.
- **Fix.** It ends at the time that retention goes by, and the call warns. Stored rows after that time are deleted all the same.
  Once layout 7 is active, each leader looks once for erasures of 0.5.0 that claim to lie in the future, and logs a receipt that dates them to the present. So it does after a restore of 0.5.0's backup.
- **Cost.** After a long outage with no record since, a replay of those later rows is saved. Nobody knows when 0.5.0 really made its erasure, so the key's records from before the upgrade stay refused.
- **Test.** test_an_erasure_during_a_leap_of_the_clocks_spares_the_records_that_follow, and test_an_upgrade_ends_an_erasure_from_a_leap_of_the_clocks.

## A leap that a stored record confirms

- **How it showed.** An erasure in such a leap answered the key's new records with `erased`, up to the leap's time, after the clocks were right again.
- **Fix.** While the time is [unconfirmed](../wrong-clocks.md#wait-for-a-confirmation), `erase` needs `before`, and no longer goes by the keys' own records. A record that only a receipt from the future covers fails its write with `55000`. `CALL redate_erasures` dates such receipts again.
- **Cost.** Clocks that are over ten minutes slow make a recent erasure look like that too, so its replays fail until they are set right.
- **Test.** `test_an_erasure_needs_before_until_the_time_is_confirmed` and `test_an_erasure_from_the_future_refuses_records_until_it_is_dated_again`.

# An erasure during a leap of the clocks dropped a year of readings

- **Found by** a model, testing 0.5.0.
- **How it showed.** Most clocks were a year ahead during `erase`. Afterwards the key's new records were `erased`.
- **Cause.** The rule ended at the cluster's time, which nothing had confirmed.
- **Fix.** It ends at the time that retention goes by, and the call warns. Stored rows after that time are deleted all the same.
  Once layout 7 is active, each leader looks once for erasures of 0.5.0 that claim to lie in the future, and logs a receipt that dates them to the present. So it does after a restore of 0.5.0's backup.
- **Cost.** After a long outage with no record since, a replay of those later rows is saved. Nobody knows when 0.5.0 really made its erasure, so the key's records from before the upgrade stay refused.
- **Test.** test_an_erasure_during_a_leap_of_the_clocks_spares_the_records_that_follow, and test_an_upgrade_ends_an_erasure_from_a_leap_of_the_clocks.
- **What remains** is a leap that a stored record confirms, which [cannot be told from an outage](../wrong-clocks.md#what-cannot-be-mended).

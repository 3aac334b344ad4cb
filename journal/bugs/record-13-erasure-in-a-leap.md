# An erasure during a leap of the clocks dropped a year of readings

- **Found by** a model, testing 0.5.0.
- **How it showed.** Most clocks were a year ahead during `erase`. Afterwards the key's new records were `erased`.
- **Cause.** The rule ended at the cluster's time, which nothing had confirmed.
- **Fix.** It ends at the time that retention goes by, and the call warns. Stored rows after that time are deleted all the same.
- **Cost.** After a long outage with no record since, a replay of those later rows is saved. It needs layout 7.
- **Test.** test_an_erasure_during_a_leap_of_the_clocks_spares_the_records_that_follow.

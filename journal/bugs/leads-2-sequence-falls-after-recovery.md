# A webhook's sequence fell after a recovery

- **Found by** a model, testing 0.5.0.
- **How it showed.** The only survivor's clock was an hour slow. The receiver dropped the batches that took back the lost windows.
- **Cause.** The number was the cluster's time, and a lone node's clock is that.
- **Fix.** Each incarnation of the cluster adds 2^32. See [What receivers hold](../what-receivers-hold.md).
- **Cost.** New publications have numbers of 16 digits, which a double still holds exactly.
- **Test.** `test_batches_after_a_recovery_have_higher_numbers_though_the_clock_is_slow`, and `Sequences` in `publication_test`.

# `erase` changed frozen totals without a word

- **Found by** a model, testing 0.5.0.
- **How it showed.** Months before `frozen_before` were restated, and nothing said so.
- **Cause.** The erasure wins on purpose, but the call did not know which times it had reached.
- **Fix.** Leaders answer with the earliest erased time. A warning names the period and the views.
- **Cost.** A call that is repeated within a failover warns even if it reached no frozen time.
- **Test.** test_it_says_which_frozen_totals_it_has_changed.

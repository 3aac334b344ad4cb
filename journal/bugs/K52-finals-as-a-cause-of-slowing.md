# The test of overload took a third cause of slowing

- **Found by** a model's review of the tests.
- **How it showed.** It accepted `finals` beside `load` and `earlier writes`.
- **Cause.** The test was wrong once that cause existed. Its feed outruns the clock, on slow disks, into a table with a view. But it would no longer have noticed `finals` given without reason.
- **Fix.** It also runs without a view, and there takes only the first two.
- **Cost.** Some seconds of tests.
- **Test.** `test_an_operator_sees_which_feed_is_slowed_and_why`, which passed at once.

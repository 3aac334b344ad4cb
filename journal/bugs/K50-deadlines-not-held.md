# No test held the deadlines of refusals

- **Found by** a model's review of the tests.
- **How it showed.** The test of an HTTP write without a majority allowed 15 s for the promised 5, and nothing timed SQL's refusals.
- **Cause.** A busy machine can stretch any wait, so the limits were left loose.
- **Fix.** SQL's refusals are now timed in simulated time, for three faults, at three moments, with and without the catalog and a login. HTTP is not
  simulated, so its test takes the middle one of three waits, which must be under 5 s. The simulation already held the 5 s for finals. The same probe with a
  login found bugs/logins-1-refusal-after-seven-seconds.md. **Not changed:** in CI the fault run still only prints its delays.
- **Cost.** A few seconds of tests.
- **Test.** `Refusal` in src/query/tests, and `test_without_a_majority_rows_are_unacknowledged_and_safe_to_send_again`. Both passed at once.

# Pipes that each have a new name leave their feeds open

**Found by** a model's review of the fixes to the watermark. **It is open.**

**How it shows.** A job runs `... | millrace feed t --name job-$RANDOM`. Each run's feed holds finals for `feed_timeout`, and later finals name it in `missing_feeds`.

**Cause.** A pipe with `--name` leaves its feed open, so that a producer which restarts does not find its backlog late.

**Why it stays.** The end of a pipe is the same whether its writer finished or was killed, and a first run does not show whether its name will return. Neither does how long it ran. Closing the feed gives
short finals for good, and leaving it open gives late ones. `--hold`, or no `--name`, says that the load is done, and the changelog has that step.

**Test.** `test_pipes_whose_names_never_return_do_not_hold_finals`, which is expected to fail.

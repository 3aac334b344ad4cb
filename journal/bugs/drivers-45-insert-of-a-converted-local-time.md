# `INSERT` took the repeated hour through `to_timestamp`

**Found by** a model tester of the clients and connectors.

**How it showed.** In a Berlin session, both readings at 02:30 of `to_timestamp(text, template)` in `VALUES` took the later time, and one was a duplicate.

**Cause.** Only casts were checked, and the function resolves a local time itself.

**Fix.** In `VALUES` for a stream table it refuses a time that the session's zone has twice or skips, and so does `make_timestamptz` without a zone.

**Cost.** None.

**Test.** `test_insert_refuses_a_local_time_that_comes_twice_or_never`, whose `template` and `fields` failed before.

# The prepared statements of a pool took a node past `--memory`

- **Found by** a model, testing 0.5.0.
- **How it showed.** Sessions that each stayed within their own limit reached 560 MiB of 256 together.
- **Cause.** Only each session had a limit. Unnamed statements had none, and portals and cursors had the same flaw.
- **Fix.** All of them share one account. Once it is crowded, a statement keeps only its text. See [the design](../memory-of-many.md).
- **Cost.** Such a statement is parsed at each use. Beyond the share, large ones get `53200`.
- **Test.** `test_prepared_statements_of_a_pool` and `test_long_prepared_texts_leave_room_for_short_ones`, seen to fail on 0.5.0.

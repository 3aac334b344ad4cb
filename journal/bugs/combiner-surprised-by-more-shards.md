# `unexpected error 40001 in shard_combiner`

- **How it showed.** Two runs on 80 machines logged it 334 and 73 times.
- **Cause.** Both tables gained shards. A merger refuses a `Follow` that names the old number of shards with `40001`. The combiner did not expect that, and chose its sources again only at its next tick, so it asked the old ones every 50 ms for up to a second. No result was wrong.
- **Fix.** It expects the refusal, and chooses its sources at once.
- **Test.** `Following.MoreShardsAreNoSurprise`, seen to fail.

# analyst-2: large `jsonb` values pass `--memory`

**Open.** A model tester found it on commit 6ac57f47. Eight sessions that each made 14 MB, or one deep recursion, took a node of 256 MiB to between 330 and 400. It still shows, in `test_queries_that_make_large_jsonb_values`.

**Cause.** The normalizer and the builders make several copies, and only the result is charged, afterwards.

**The fix to try.** Reserve those copies first, by a call that can fail.

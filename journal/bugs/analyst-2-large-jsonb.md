# analyst-2: large `jsonb` values passed `--memory`

- **Found by** a model tester, on commit 6ac57f47.
- **How it showed.** Eight sessions that each made 14 MB with `||`, or one deep recursion, took a node of 256 MiB to between 339 and 405. `to_jsonb` of control characters reached 490, and 5 kB of numbers such as `1e100000` reached 271.
- **Cause.** The normalizer and the builders make several copies, and only the result was charged, afterwards. Each thread also kept its parser's largest buffers.
- **Fix.** `bytes_to_normalize_jsonb` reads the text once, and tells what the parser, the list of members and the result will take. It counts the digits that exponents stand for. Casts, `||`, `-` and the builders reserve that from the pool of computed values before they begin.
  A parameter is checked against the same eighth of the memory. A long `INSERT` of constants leaves values over 1 MiB to the ordinary path, which reserves. A text over 256 KiB gets a parser of its own. `repeat` and the paddings also made their results before they were counted, and now reserve them.
  The same loads now peak at 63 to 179 MiB.
- **Not chosen.** Reserving inside the normalizer, for every caller. Loads would have set a record aside as invalid for a passing shortage, and replicas and erasures must never be refused. Their values are at most a record long.
- **Cost.** One more pass over each text that is cast: 600,000 short objects took 160 to 208 ms of processor time, against 143 to 173. A node of 256 MiB makes values of up to 3 to 8 MB, where it made 14 MB by passing its limit.
- **Tests.** `test_queries_that_make_large_jsonb_values` and `test_a_large_jsonb_parameter`. All five cases fail without the fix.

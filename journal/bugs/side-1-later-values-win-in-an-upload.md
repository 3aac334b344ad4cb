# Of a key that comes twice in one upload, the later values can be saved

- **Found by** a model tester of the first fix of [final-1](final-1-copy-keeps-the-second-values.md). 0.3.0 has it too.
- **How it showed.** With a node killed during a `COPY`, in 7 of 7 runs. An upload over HTTP does the same, and by the code so do `millrace feed` and the library. No record is counted twice, and the other values are set aside.
- **Cause.** Up to eight parts are under way, and each is sent again by itself.
- **Fix.** `COPY` and `VALUES` now write one part at a time. That was not tried for the other ways in: they carry the live feeds, and there one partition that is between leaders would hold up all the others' rows.
- **Cost.** None beyond final-1's.
- **Test.** `test_when_a_leader_is_lost[upload]`, an expected failure.

It was settled later: see [first values win](../first-values-win.md).

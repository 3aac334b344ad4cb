# Of a key that came twice in one `COPY`, the second values were saved

- **Found by** a model tester of the fix of [begun-1](begun-1-copy-into-a-wide-table.md), which brought it to small files. 0.3.0 has it in large ones.
- **How it showed.** With one timestamp in all rows and no fault, five keys kept their later values in 13 of 20 runs, and the earlier were set aside as `conflict`.
- **Cause.** Eight parts were under way at once. A leader orders a sender's waiting requests by their stated age, which includes the time to encode them, and each part is sent again by itself.
- **Fix.** A `COPY` or a list of `VALUES` is written one part at a time, and the next is read meanwhile. The first fix gave a first try no age. That passed the tester's script, but not a change of leader ([side-1](side-1-later-values-win-in-an-upload.md)), and was undone.
- **Cost.** One `COPY` of 3M short rows on three nodes of a busy machine ran at 1.4M rows a second, against 1.6M: the medians of six runs each. Where a sync takes 10 ms, one into 103 columns took 1.85 s against 0.58, and a narrow one 0.32 against 0.28, in single runs.
- **Test.** `test_when_a_leader_is_lost[copy]` in `tests/ingest/test_duplicate_order.py`, which failed 8 of 8 times before.

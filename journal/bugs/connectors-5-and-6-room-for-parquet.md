# connectors-5 and connectors-6: Parquet uploads took their memory first, and from the wrong share

A model tester found both, every time. 100 uploads of 5,000 fields took a node of 256 MiB to 600. And one Parquet load stopped every compressed feed on its node for 21 s.

**Cause.** A stream asked for room only after the step that parsed the footer and opened the chunks. It was charged to the sixteenth of memory that compression windows need, which one file can fill.

**Fix.** Parquet has a sixteenth of its own. Before the step that opens a file, its stream waits for eight times the file's size there, up to half of that share. Afterwards it is charged what it holds.

**What is left.** The first charge is an estimate, so a few very wide files can open together. While one load fills the share, other Parquet loads on that node wait, and get 429 after 30 s, as before.

**Tests.** `test_uploads_of_wide_parquet_files` and `test_a_parquet_load_takes_no_room_from_compressed_feeds` in `tests/limits/test_uncounted_memory.py`. Both fail without the fix.

# parquet-3: `millrace feed` set invalid rows aside without their keys

A key travels with an invalid row only once the upgrade is finalized, and a process learns that by activating its cluster's layout. Nodes and the backup commands did, but `millrace feed` never did. So in any format its invalid rows had no key, and an erasure went by their text.
It then took rows of other keys that mentioned the number, and missed a row whose text was cut before its key. The command's reports to the table's clock also lacked their fields of layout 8.

The command now follows its cluster's layout whenever input comes, so a pipe that outlasts `upgrade --finalize` does too. That also replaces its own check for Parquet.
The test is `test_the_feed_command_keeps_an_invalid_rows_key_too` in `tests/erasure/test_copies.py`.

The library and the other commands had [the same fault](clients-write-the-old-layout.md), whose fix has replaced this one.

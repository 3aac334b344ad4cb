# Wrong values from a damaged file were saved for good

**Found by** a model's review of the code.

**How it showed.** With one flipped bit in a gzip file, well-formed but wrong rows were saved before the checksum failed, and the sound file's rows then went
aside as conflicts. In JSON, a number whose last digits were zero bytes was saved without them.

**Cause.** Text was parsed and sent as it came out of the decompressor. The JSON reader took every byte up to a space for white space.

**Fix.** Each member or frame is decompressed to its end first, and then again for its text, by one codec, so the window is held once. A file is read twice;
other input waits in a `Spool`. A live pipe may have no end, so after 10 s of waiting for one checksum `millrace feed` says so and goes on unchecked. The first
version left the window uncharged while a stalled upload had given no text, which `limits/test_crowded_ports.py` caught.

**Cost.** Compressed input is decompressed twice, and over HTTP nothing is saved until a member has arrived whole. Past 64 KiB that needs disk.

**Tests.** `RecordReader.NothingComesOfCompressedDataBeforeItsChecksum`, `RecordReader.AValueThatIsCutShortIsNotSaved`, and `tests/ingest/test_damaged_input.py`.

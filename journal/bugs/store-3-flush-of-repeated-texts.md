# A flush of repeated long texts took three times the memory

- **Found by** a model tester of storage.
- **How it showed.** 50,000 rows with 12 texts of 30 KB took 745 MiB of 256.
- **Cause.** Memory has each text once a chunk, and a file once a block. The writer held all blocks, and copied them to its buffer, before it wrote any.
- **Fix.** Columns of strings that may grow so are encoded a block at a time, and a file is written as it is made once it has 16 MiB.
- **Cost.** None measured. The file is as large as before.
- **Test.** `test_a_flush_of_repeated_long_texts`.

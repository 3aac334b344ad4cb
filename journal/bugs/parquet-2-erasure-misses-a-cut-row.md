# parquet-2: an erasure missed a long invalid row

A row that is refused as a whole, as for an unknown field or its size, has no parsed key, so an erasure searches its text. That text is cut at 1 MiB. It had the fields in the file's order, so a long field pushed the key out, and the rest of the row outlived the erasure.

The text now begins with the key's fields. The test is `test_an_erasure_finds_an_invalid_row_whose_text_is_cut` in `tests/ingest/test_parquet.py`.

# An empty `.parquet` file was loaded without an error

- **Found by** feeding a file whose writer had failed before its first byte.
- **How it showed.** `millrace feed readings day.parquet` said `0 saved` and exited with 0.
- **Cause.** The format was told from the first bytes alone, and no bytes are valid CSV.
- **Fix.** A file whose name ends in `.parquet` is read as Parquet, unless `--format` says otherwise.
- **Test.** `ingest/test_parquet.py`.

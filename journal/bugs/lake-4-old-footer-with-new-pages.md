# DuckDB read a replaced file's pages by the old file's footer

- **Found by** CI, in `test_an_erasure_is_purged_only_once_it_has_reached_the_files`.
- **How it showed.** DuckDB failed with "DELTA_BINARY_PACKED should only be INT32 or INT64", while the test polled the lake for an erasure's rewrite. No erased row was involved, and no file was bad.
- **Cause.** DuckDB reads the footers first, and opens each file again for its pages. The file was renamed over in between, and a column's old offset met another column's page.
  The manual allows such an error. But putting an old footer on a new file showed worse: the first column always began at byte 4, so a query of it returned as many of the new rows as the old file had, without any error.
- **Fix.** A file's pages follow a gap of zeros of random length, under 16 KiB. The old footer then leads to no page, and the reader fails. Two gaps are alike once in 16,384 times, and an old offset meets some other page about as rarely for each page that is near.
- **Other options.** A new name for each version would show a reader of a wildcard some records twice or never. Keeping the old bytes in the new file would keep erased rows. Parquet has nothing but encryption to tie a page to its footer. So a writer can make the mix unlikely, and only a reader can rule it out: the manual says how.
- **The test was wrong too.** It let DuckDB open files that were being replaced, which the manual says can fail. `lakes.read` now reads each file in one piece and gives DuckDB the copies, as the tests of buckets always did. It retries nothing, so a partial or bad file still fails it.
- **Cost.** 8 KiB for each file that has rows, on average.
- **Test.** `test_a_reader_that_holds_the_footer_of_a_replaced_file_fails`, in which four of four such reads had returned rows.

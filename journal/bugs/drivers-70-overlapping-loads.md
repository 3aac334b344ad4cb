# Two overlapping loads of one path made each other's rows late

- **Found by** a model tester of the clients and connectors.
- **How it showed.** A job replaced `export.csv` and loaded it while its last run still went. When that one ended, over a million rows of the second were `late`.
- **Cause.** The default feed name came from the host and the path alone, so the first run moved the progress of the feed that both used, and closed it.
- **Fix.** A run claims its default name on the host, as an abstract socket address that ends with the process. If it is taken, the run uses the name with `-2`, and so on. A name made from the file's inode or time was rejected: a mended file must take over the feed of the load that failed.
- **Cost.** If the later run fails or has `--keep-open`, its feed holds the watermark until it is named in `--name`, closed or timed out. Runs in different network namespaces under one host name, or that may not make Unix sockets, do not see each other.
- **Test.** `test_overlapping_loads_of_one_path_have_a_feed_each` in `tests/ingest/test_watermark_holds.py`.

# A subscription ends when its roll-up's retention is reset

- **Found by** a model's check of a record of clients under faults.
- **How it showed.** A subscriber or a read got `42P01`, "the table has been dropped", though its view was still there. With small windows and late records, 53 resets did that to 10 subscriptions and 17 reads. Without late records, 26 did it to none.
- **Cause.** The reset drops the table of saved windows. The reader tried again if that happened while it listed them, but not while it patched them with late records.
- **Fix.** The retry is in `WindowReader::next_window_version`, around every source. A large saved window that is partly given out fails with `57P03`.
- **Test.** `cluster_sim/tests/reset_retention_test.cpp`.

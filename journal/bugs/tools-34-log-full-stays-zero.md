# `log_full` stayed 0 on a cluster that refused every write

- **Found by** a model tester of the operator's tools, on small real file systems.
- **How it showed.** Loading stopped with about 250 MiB free, and the alert did not fire.
- **Cause.** Leaders hold writes back under 256 MiB, and the gauge was set under 128.
- **Fix.** It is set under 256 MiB.
- **Cost.** None.
- **Test.** test_log_full_is_set_as_soon_as_writes_are_held_back.

# `millrace feed` aborted when nobody read its messages

**Found by** a model tester of the clients.

**How it showed.** With `2>&1 | head -1` it died of SIGABRT in the middle of a load, and left its feed open.

**Cause.** `fmt::print` throws when a write fails, and did so again in the handler of `main`.

**Fix.** Messages go through `tell`, which does not throw.

**Cost.** None.

**Tests.** `test_a_load_goes_on_when_nobody_reads_its_messages`.

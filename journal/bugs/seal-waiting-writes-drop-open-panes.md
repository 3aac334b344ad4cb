# Writes that had waited made every merger drop its open panes

- **Found by** cutting off a zone of 80 machines.
- **How it showed.** About 20 s later all open panes were dropped. Finals were up to 30 s late, and views were suspended.
- **Cause.** The writes that had waited for new leaders came in large entries, behind the read mark. An entry of over 4,096 such rows logged only their times. So no leader could give a delta, and each of 32 shards had that time scanned again.
- **Fix.** Such entries log their rows until the change log is half full. A slice that one shard asks for again is scanned for all. See [the journal](../small-seals.md#backlogs-and-failures).
- **Test.** `ScatteredSets` in `window/tests/slowdown_test.cpp`.

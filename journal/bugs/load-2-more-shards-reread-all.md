# A new large view stopped the others' finals

- **Found by** a model tester under load.
- **How it showed.** When a table got more shards, a plain count's finals took 14 s.
- **Cause.** Leaders read all open records again for the new shards, and seals waited for that.
- **Fix.** As for [load-1](load-1-failover-rereads-open-panes.md). The slowest final of the case went from 24 s to 1.6 s, one run each on a busy machine.
- **Cost.** As there.
- **Test.** As there: it is the same wait, reached by a failover.

# A new node never joined if the catalog took over 2 s to reach it

- **Found by** a model tester of the core. 0.3.0 has it too.
- **How it showed.** With 78 MB of reference tables and a link of 200 Mbit/s, the node still waited for a cluster after 45 s.
- **Cause.** The catalog comes in one reply, whose call had the 2 s of any other, and was asked for again from its start.
- **Fix.** An empty node waits two minutes for it. A call to a node that has gone silent fails as soon as before.
- **Cost.** None. At 100 KB a second a catalog of 0.6 MB still did not arrive, probably for the cause of [core-62](core-62-large-entry-on-a-slow-link.md).
- **Test.** `test_a_node_joins_though_the_catalog_takes_seconds_to_reach_it`, seen to fail.

# The previous release's command finalized without consent

- **Found by** changing a cluster's secret under load, before 0.6 was released.
- **How it showed.** 0.5.1's `millrace upgrade --finalize` raised the layout to 8. It listed neither the totals that erasures would now lower, nor that the old secret would stop working.
- **Cause.** Only the new command asked for consent, and both send the same request, which is in layout 7 and can have no new field.
- **Fix.** The command tells the nodes of the consent by a request of its own. A node refuses to finalize for any other caller, if there are consequences.
- **Test.** `test_the_secret_is_changed_one_node_at_a_time`, seen to fail without the fix.

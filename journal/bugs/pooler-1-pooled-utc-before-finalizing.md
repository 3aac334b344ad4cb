# Until an upgrade is finalized, a pooled client's UTC gives way to the table's zone (open)

- **Found by** a model, testing the fixes for 0.5.1.
- **How it shows.** A client connects to PgBouncer with the zone `UTC`, and its local times are stored in the table's zone, as in 0.5.0.
- **Cause.** PgBouncer passes a client's zone on only if it differs from what the node reports, and 0.5.0 reports `UTC` for no zone.
- **Why there is no fix.** While a node may still run 0.5.0, a new node can only report the same name, or another.
  With the same, this client, a pooled one without a zone and a direct one without a zone all send it no zone. To refuse the first it must refuse the others, so no `INSERT` or `COPY` could use a table's zone during an upgrade.
  With another, PgBouncer sets that name on the nodes of 0.5.0. If they know it, they silently move the times of every client without a zone, as [was seen](tryw-1-upgrade-behind-pooler.md). If they do not, all its clients fail there.
- **Test.** `test_a_pooled_client_in_utc_is_noticed_before_finalizing` is expected to fail.

# Until an upgrade is finalized, a pooled client's UTC gives way to the table's zone

- **Found by** a model, testing the fixes for 0.5.1.
- **How it shows.** A client connects to PgBouncer with the zone `UTC`, and its local times are stored in the table's zone, as in 0.5.0.
- **Cause.** PgBouncer passes a client's zone on only if it differs from what the node reports, and 0.5.0 reports `UTC` for no zone.
- **Why 0.5.1 had no fix.** While a node may still run 0.5.0, a new node can only report the same name, or another.
  With the same, this client, a pooled one without a zone and a direct one without a zone all send it no zone. To refuse the first it must refuse the others, so no `INSERT` or `COPY` could use a table's zone during an upgrade.
  With another, PgBouncer sets that name on the nodes of 0.5.0. If they know it, they silently move the times of every client without a zone, as [was seen](tryw-1-upgrade-behind-pooler.md). If they do not, all its clients fail there.
- **Fix.** No cluster runs beside 0.5.0 any more, so every node reports `Etc/Universal` for no zone, and a pooler's `UTC` is always its client's. The zone "in doubt" is deleted, from the settings to the readers. Pooled clients that connect with `UTC` now have their local times stored, where 0.5.1 refused them.
- **What this rests on.** A pooler that has run since before 0.5.1 was finalized still sends `UTC` for clients without a zone, in the very same words. That [needed a guard of its own](pooler-2-a-pooler-outlives-the-stop.md), so the doubt is back until `--finalize`.
- **Test.** `test_a_pooled_client_that_connects_in_utc_is_stored_in_utc`, seen to fail on 0.5.1.

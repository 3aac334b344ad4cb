# Behind PgBouncer, local times were stored as UTC

- **Found by** a model, testing 0.5.0.
- **How it showed.** After another client with `PGTZ` had used the pool, a resent reading was stored again, two hours later.
- **Cause.** A session without a zone reported `UTC`. The pooler restored that with `SET`, which states a zone.
- **Fix.** Such a session reports `Etc/Universal`, and that name states none. See [a table's zone](../table-zone.md).
- **Cost.** That one name for UTC cannot be stated.
- **Test.** `test_a_pooler_keeps_each_clients_zone_or_its_lack`, seen to fail on 0.5.0.

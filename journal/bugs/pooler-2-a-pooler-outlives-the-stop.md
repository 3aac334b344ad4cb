# A pooler that outlived the stop for an upgrade moved local times

- **Found by** reading the change that deleted the pooler's doubtful zone, before 0.6 was released.
- **How it showed.** A cluster came straight from 0.5.0 by a full stop, and its PgBouncer ran on. The local times of clients without a zone were then stored as UTC, and not in their table's zone.
- **Cause.** PgBouncer keeps the default that it first learnt, which was `UTC`. It sets that in the same words as for a client that has stated UTC, so no node can tell the two apart. Only the operator knows how old the pooler is.
- **Fix.** Until the upgrade is finalized, those words put the zone in doubt, as they do on 0.5.1. Such a session counts as having no zone, and gets none from its table, so its local event times are refused.
  If a table has a zone other than UTC, `--finalize` says to restart old poolers, and asks for consent.
- **Not chosen.** Refusing the pooler's `SET` would stop all its clients, also those that write offsets. A flag for the first start on an old directory would break every script that stops a cluster to upgrade it.
  The deleted code also refused the other timestamp columns, but reached into the expressions and the readers for that.
- **What remains.** While the zone is in doubt, a local time in another column than the event time may be read as UTC, as it is wherever no zone is known. An operator who consents without restarting the pooler gets UTC throughout.
- **Test.** `test_a_pooler_that_has_run_since_0_5_0_moves_no_local_time`, seen to fail without the fix.

# A node that had been paused ran a statement without its user's new limit

- **Found by** a model tester who had not written the code.
- **How it showed.** `ALTER USER ... SET millrace.max_statement_time = '200ms'` returned while a node was paused. The user's next statement there ran for 5 s, in 3 of 3 tries. The tester also suspected suspended portals, and was right: one went on by the limits of its session's last statement.
- **Cause.** A statement read its limits from the node's copy of the catalog, and only then confirmed that copy. Asking a portal for more rows did not read them at all.
- **Fix.** The limits are read again once the statement is bound, which confirms the copy. `FETCH`, `SHOW` and a portal that goes on are not bound, so they first let a node that is out of touch catch up. That costs nothing otherwise, since a change of limits returns only once the nodes that are in touch have it.
- **What failed.** Having every statement catch up first. Without the catalog's majority it then waited twice, and `Refusal.OfAWriteComesInTime` saw a write refused too late.
- **What stays.** An open cursor or portal keeps the limit of memory with which it began. A node that still cannot reach the catalog runs queries that read no table by the limits that it has.
- **Tests.** `test_a_node_that_was_paused_goes_by_the_new_limit` and `test_a_suspended_portal_goes_on_by_the_new_limit`.

# A cursor on a subscription went on after a REVOKE

**Found by** the seeded test of rights, in 0.5.0.

**How it showed.** `FETCH` gave further finals, which the node had read before the `REVOKE`.

**Cause.** A subscription checks rights once for all the windows that arrive together, and `FETCH` checked only before the rest of a batch.

**Fix.** Each `FETCH` begins with a check.

**Cost.** None while the catalog is unchanged.

**Test.** `tests/access/test_rights_model.py`, whose three seeds failed there before.

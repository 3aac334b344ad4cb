# AS_OF after a comma read the dimension for each time

**How it showed.** `FROM readings r, AS_OF(topology, r.ts) t WHERE t.meter = r.meter` failed with `53200` at a million meters. `UPDATE ... FROM AS_OF` has no other form.

**Cause.** The binder chooses a lookup when it joins, and had not yet seen `WHERE`.

**Fix.** It first binds those terms of `WHERE` that name only the items so far. One that can fail is taken only with all the terms before it, since any may be its guard.
Finding the pattern in the optimizer instead would have needed a second copy of the lookup's rules.

**Cost.** `WHERE` is still applied whole, so those terms are tested twice.

**Tests.** `tests/sql/streams/as_of.sql`.

# A node's metrics counted hidden rows

**Found by** a tester who had not written the code, before any release had row policies.

**How it showed.** A restricted user's `/metrics` had `records_total{outcome="saved"}`, the rows that roll-ups wrote, and what `PREVIOUS` had scanned.

**Cause.** Six counters were withheld by a list, which missed these and would miss each new one.

**Fix.** A rule by name withholds every counter of rows or records, but for those of refused records, which an alert needs.

**Test.** `test_every_kind_of_read_gives_only_the_users_rows`.

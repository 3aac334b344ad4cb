# A restricted user could not read a view in the transaction that made it

**Found by** a tester who had not written the code, before any release had row policies.

**How it showed.** `CREATE VIEW v AS TABLE readings; TABLE v` failed with `"v" has been dropped`, if a policy restricted the user on `readings`.

**Cause.** A running query's rights are checked against the committed catalog. A plain view that is not there passed only if no policy bound the user on its sources.

**Fix.** It also passes if the user wrote the view, so that it reads by their policies, and those are still the ones that the query applies.

**Test.** `test_a_transaction_reads_its_own_new_views_by_the_policies`.

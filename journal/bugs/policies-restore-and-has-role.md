# A restore beside a role of the same name could show hidden rows

**Found by** a tester who had not written the code, before any release had row policies.

**How it showed.** Under `USING (who = 'open' OR NOT pg_has_role('guests', 'member'))`, a guest saw every row after a restore into a cluster that had a role `guests` of its own.

**Cause.** A restored user does not join the cluster's own role. Policies `TO` that role were made to name the user, but `pg_has_role` now said no.

**Fix.** The role's name can come from a column, so the condition cannot be rewritten. Such a relation gets a restrictive policy that hides all rows from those users, and the restore says how to lift it.
Refusing the restore would have held up all other data in an emergency.

**Test.** `test_a_restore_beside_roles_of_the_same_names_shows_no_more_rows`.

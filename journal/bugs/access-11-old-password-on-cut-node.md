# A node that was cut off took the old password

- **Found by** a model tester of access.
- **How it showed.** The session that it gave went on working once the cut had healed.
- **Cause.** The SQL port ignored a failed sync.
- **Fix.** After the exchange, the node needs its lease: from the catalog, or from a partition of any table on which the user has a right, since a new password
  raises all their epochs. Then it compares the verifier again. A change of password also outlasts the leases if its user has no rights at all.
- **Cost.** A node that reaches neither refuses logins with 57P03, after up to 7 s.
- **Test.** RevocationTest.ANodeThatIsCutOffConfirmsNoPassword, LoginWithoutCatalog, and test_a_node_that_cannot_confirm_a_password_takes_none.

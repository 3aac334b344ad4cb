# The script gave an owner back the rights that were revoked

- **Found by** a model tester that had not written the code.
- **How it showed.** After `REVOKE ALL ON t FROM ann`, its owner could do nothing with it in the first cluster, and everything in the rebuilt one.
- **Cause.** `OWNER TO` gives an owner's usual rights, and no `REVOKE` followed.
- **Fix.** It follows at once, before any grant could make it fail.
- **Test.** `test_the_script_gives_no_right_and_loses_none` and `test_the_script_rebuilds_random_rights`.

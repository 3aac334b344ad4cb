# The script revived a dead grant, and left out a working one (operator-2 and forms-3)

- **Found by** a model tester that had not written the code.
- **How it showed.** A grant on a view above one whose owner had been dropped gave nothing, and worked in the rebuilt cluster. A role's working grant was left out if only its member had `USAGE` on the schema.
- **Cause.** The script looked only at the authors of the granted view, and then asked whether the grantee could read it, which also depends on `USAGE`.
- **Fix.** It looks at the authors of every view under it, and asks about a stand-in who has just that grant and `USAGE`.
- **What is left.** No statement names a view's authors, so the rebuilt cluster has none. The rights are the same when the script ends, but a later `REVOKE` from an author who is not the owner ends grants only in the first cluster.
- **Test.** `test_the_script_gives_no_right_and_loses_none` and `test_the_script_rebuilds_random_rights`.

# The script of `millrace schema` made a member of `admin` an administrator

- **Found by** a model tester that had not written the code.
- **How it showed.** A user in the role `admin` could read nothing in the first cluster, and was a superuser in the rebuilt one.
- **Cause.** A membership was printed as `GRANT admin TO eve`, which means the right.
- **Fix.** A role that has the name of a right is printed as `ALTER GROUP ... ADD USER`. The command also [runs its own script](../rehearsed-script.md) and compares the rights.
- **Test.** `test_the_script_gives_no_right_and_loses_none` and `test_the_script_rebuilds_random_rights`.

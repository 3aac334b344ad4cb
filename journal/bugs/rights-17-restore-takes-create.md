# A restore changed the rights of the cluster's own users

- **Found by** a model, testing 0.5.0.
- **How it showed.** They got `42501` for `CREATE VIEW`. And a restored user read the tables of the cluster's own role `staff`, and not the restored ones.
- **Cause.** The backup's `REVOKE CREATE ... FROM PUBLIC` was applied to everybody, and memberships go by name.
- **Fix.** The revocation is restored only if no user of the cluster loses by it. A restored user leaves a role whose name another has, and gets its rights and settings directly. `restore` says both.
- **Cost.** In the first case, restored users may create views, as all of that cluster's may.
- **Test.** `tests/access/test_restored_users.py`.

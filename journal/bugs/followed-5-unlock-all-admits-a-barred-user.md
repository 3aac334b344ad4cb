# `unlock --all` let in a user who had `NOLOGIN` before the loss

- **Found by** a model, testing real nodes.
- **How it showed.** After an accepted loss of the catalog, a barred administrator was listed like the others, and could log in again.
- **Cause.** `NOLOGIN` and the lock after a loss were one flag.
- **Fix.** A loss marks the users whom it locks, and `--all` takes only those. Before finalizing there is no such mark, so `--all` is refused.
- **Test.** `test_unlocking_all_lets_members_in_but_no_role_and_nobody_who_was_barred`. Its former version had `--all` undo a `NOLOGIN`.

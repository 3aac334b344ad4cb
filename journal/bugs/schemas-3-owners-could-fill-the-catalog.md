# A user with `CREATE` could fill the catalog

- **Found by** a model that had not written schemas, reading the code and using them as two teams would.
- **How it showed.** Tables' definitions had no limit, and one can take 3 MiB. By that figure, some 80 of them would pass the one message in which a node joins or a backup is made. Such a user could also take all the room for reference tables and partitions.
- **Cause.** Those limits were set when only administrators could create tables.
- **Fix.** Tables that have an owner get a share, as views do.
- **Tests.** `test_owners_leave_room_for_an_administrator`, in `access/test_teams.py`.

# Statements were taken with another meaning than PostgreSQL's

- **Found by** a model's review of the code.
- **How it showed.** DROP TABLE otherdb.public.u dropped u. A role without LOGIN could log in. Cursors and portals outlived the rollback that undid their rows.
- **Cause.** The database in a name, and the kind of CREATE ROLE, were never looked at. Nothing tied a cursor to a savepoint.
- **Fix.** The first two are refused with 0A000. A rollback closes the cursors declared since, and the end of a block its portals.
  `statement_timeout` also covers `COPY FROM`, which it left out. `init` exited 0 though it could not print the password that it had made up, and now fails before it forms the cluster.
- **Cost.** None.
- **Test.** DefinitionTest.AnotherDatabaseAndARoleWithoutLoginAreRefused, and CommitTest.ARollbackClosesTheCursorsThatWereDeclaredSince.
  Also CommitTest.ATimeoutCoversACopy, test_a_portal_ends_with_its_transaction and test_init_fails_if_it_cannot_print_the_password.

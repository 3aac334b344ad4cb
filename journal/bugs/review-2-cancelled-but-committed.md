# A statement that said "canceled" had committed, by timeout or by request

- **Found by** a model's review of the code.
- **How it showed.** Of 200 UPDATEs under cancel requests, 30 succeeded and 89 were made.
- **Cause.** As in bugs/sql-3-cancelled-but-committed.md.
- **Fix.** See there.
- **Cost.** See there.
- **Test.** test_a_cancel_request_never_disowns_a_commit.

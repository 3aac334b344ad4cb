# `recover --accept-loss` exited with 0 while other groups had no replica

- **Found by** a model tester of the fixes to `recover`.
- **How it showed.** It resumed some groups, said that others had no replica that answers, and exited with 0. With nothing to resume, the same finding gave 1.
- **Cause.** The status went only by the groups that it had tried.
- **Fix.** It goes by its last survey, which also counts those groups anew.
- **Cost.** A script that went on after such a recovery now stops.
- **Test.** test_recover_fails_while_a_group_has_no_replica_left, which failed before.

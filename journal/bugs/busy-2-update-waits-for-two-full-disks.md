# An `UPDATE` waits for minutes while two disks are full

- **Found by** a model, testing the fix of [busy-1](busy-1-update-gives-up-at-a-busy-leader.md), which caused it.
- **How it shows.** Two of three disks were full. An `UPDATE` had not returned after 40 s, though it had a `statement_timeout` of 3 s. Once there was room, each record was changed once. An `INSERT` fails after 8 s.
- **Cause,** by reading. The node with room leads on but cannot commit. It holds the edit, and so passes for busy, for up to two minutes.
- **Fix.** A leader knows when it is stalled: its group lacks disk, has one voter or does not know the time, or it has committed nothing for 7 s. It then turns edits away at once, and answers those that it has logged as in doubt. Its reply says so, and the sender's patience does not begin anew.
  The same held for followers whose disks hang, which nobody had tried.
- **Not chosen.** Treating new records alike would make an overloaded cluster resend them. They already end at their deadline.
- **Test.** `StalledLeader` in `feed/tests/client_test.cpp`, by the simulation's clock, and `test_an_update_is_refused_while_two_disks_are_full`, seen to fail without the fix.

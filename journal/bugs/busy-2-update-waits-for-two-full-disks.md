# An `UPDATE` waits for minutes while two disks are full (open)

- **Found by** a model, testing the fix of [busy-1](busy-1-update-gives-up-at-a-busy-leader.md), which caused it.
- **How it shows.** Two of three disks were full. An `UPDATE` had not returned after 40 s, though it had a `statement_timeout` of 3 s. Once there was room, each record was changed once. An `INSERT` fails after 8 s.
- **Cause,** by reading. The node with room leads on but cannot commit. It holds the edit, and so passes for busy, for up to two minutes.
- **Fix.** None was tried. The earlier fix stays, since its bug left statements half done without any fault.
- **Test.** `test_an_update_ends_while_two_disks_are_full` is expected to fail.

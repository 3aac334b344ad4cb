# A table never starts if a lone survivor reboots while creating it

- **Found by** a model tester of the fix of [tools-41](tools-41-view-placed-on-nodes-given-up.md). In 0.3.0 such a table did not start even without the reboot.
- **How it showed.** After `recover`, the survivor was killed and lost its witness within 10 ms of a `CREATE TABLE`. The table's writes got 503 until `recover --accept-loss` was run again.
  With the witness kept, 120 of 120 tables started.
- **Cause**, from reading. `start_if_sole_founder` needs the lineage that the group names, and that is the one from before the reboot.
- **Fix.** None was tried. The unbroken lineage is what proves that the group has not begun, so without it an old disk could start the group anew with no records. It is akin to K40.
- **Cost.** None.
- **Test.** `test_a_table_whose_creation_a_lone_survivors_reboot_interrupts_runs` is expected to fail.

This is the state of 0.4.0. [Incarnations](../incarnations.md) have since ended it.

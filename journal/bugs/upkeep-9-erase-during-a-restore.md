# An erasure during a restore erased nothing

- **Found by** a model, testing 0.5.0.
- **How it showed.** `CALL erase` succeeded, and the restored table had all the key's records.
- **Cause.** Each kind of request had to check for itself that the table was whole, and this one did not. The image then replaced the tree that had the rule.
- **Fix.** A node's requests about a table pass one gate, `partition/host/restore_gate.h`, which refuses any kind that it does not list. A subscription is refused too, since it could miss saved windows.
- **Cost.** One look-up of the table for each request.
- **Test.** test_a_table_refuses_everything_during_its_restore, and test_a_rollup_has_no_subscriber_before_its_saved_windows.

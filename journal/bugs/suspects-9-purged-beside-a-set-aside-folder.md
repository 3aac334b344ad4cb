# An erasure was `purged` while a `set-aside-1` folder had the key

- **Found by** a model, testing real nodes.
- **How it showed.** After an accepted loss and `--rejoin`, `VACUUM` returned and the state was `purged`, with the key in plain text on two nodes.
- **Cause.** No purge knew of those folders.
- **Fix.** A node that has one is awaited in `millrace.erasures`, and `VACUUM` fails after its work and names the folder. Deleting it unasked could lose the only copy of other records, and waiting would hang without a word.
- **Test.** `test_no_erasure_is_purged_while_a_node_has_data_set_aside`.

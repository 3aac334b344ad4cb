# parcels-1: a reference table that was replaced often passed `--memory`

- **Found by** a model, which logged the peak of every test with small nodes. One test of cursors took a node of 128 MiB to 163.
- **How it showed.** Replacing a table of 4 MB again and again took the catalog's leader past 256 MiB within seconds.
- **Cause.** A large change is offered in pieces, once to the leader and once to the other nodes. Each offer was kept for five seconds after it was last asked for, however many there were.
- **Fix.** An offer goes once newer ones take a sixteenth of the memory. A proposal stays until the leader has fetched it. The same load now peaks at 173 MiB, and the test of cursors at 109.
  My first fix dropped only offers that had been fetched to their ends, and still reached 255. A node gives up an update when its log brings that first.
- **Cost.** A node must ask again if a sixteenth of the memory is offered between two of its pieces.
- **Test.** `test_a_reference_table_that_is_replaced_again_and_again`, seen to fail.

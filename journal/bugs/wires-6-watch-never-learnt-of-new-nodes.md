# millrace watch never learnt of new nodes

- **Found by** a model, testing 0.5.0
- **How it showed.** After the three nodes had been replaced one at a time, it gave no more finals, and did not exit.
- **Cause.** It read the catalog only at its start.
- **Fix.** It reads it every 5 s, as a load does, and whenever it goes on to another node.
- **Cost.** That request.
- **Test.** `test_watch_goes_on_after_every_node_is_replaced`, which was seen to fail first.

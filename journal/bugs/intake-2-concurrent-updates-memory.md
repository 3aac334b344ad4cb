# Concurrent `UPDATE`s took a node to three times `--memory`

- **Found by** a model, testing 0.5.0.
- **How it showed.** 100 at once reached 684 and 785 MiB of 256, and most ended in `40003`.
- **Cause.** Each kept 8 batches of up to 2 MiB under way, and charged them to nothing.
- **Fix.** As with inserts, further batches take only what the pool can spare. Once it is crowded, new batches have 64 KiB. The same load reaches 246 MiB, and all statements succeed.
- **Cost.** Statements on a crowded node make more round trips. One can still get `53200` while it reads, before it has changed anything.
- **Test.** `test_many_updates_at_once`, seen to fail on 0.5.0.

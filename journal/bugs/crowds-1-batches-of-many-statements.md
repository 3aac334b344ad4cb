# Many `INSERT`s or resting cursors took a node to eight times `--memory`

- **Found by** a model, running 200 sessions of each kind of statement.
- **How it showed.** `INSERT ... SELECT` reached 701 MiB of 256, or 2,047 into a wide table. Cursors over a view reached 1,142.
- **Cause.** Each statement held batches of up to 4 MiB, or a whole window, and nothing counted those.
- **Fix.** Batches shrink as statements multiply, windows wait on disk, and wide writes take turns. See [the design](../memory-of-many.md).
- **Cost.** A crowded node does more work for each row.
- **Test.** `test_many_inserts_at_once` and `test_cursors_that_rest`, seen to fail on 0.5.0.

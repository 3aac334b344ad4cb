# A first final lacked a change of its dimension

- **Found by** a model, testing the fixes.
- **How it showed.** On six nodes, two views joined different small dimensions. 9 of 30 first finals lacked a change that was acknowledged before the watermark passed. No release has it.
- **Cause.** Two fixes met. Leaders answer all shards from the same snapshots, and a pull waits only for the dimensions that it names. Snapshots that had waited for one dimension were taken to do for any.
- **Fix.** They do only if they waited for all that the pull names.
- **Test.** `views/test_two_dimensions.py`.

# The restore command of 0.5.0 brings erased keys back

- **Found by** a model, testing the fixes.
- **How it showed.** In a finalized cluster, a key was erased and its table dropped. The old command restored an earlier backup with that key, and gave no warning.
- **Cause.** The command collects the cluster's receipts, and the old one does not know of them. The nodes accept its requests.
- **Open.** The guide now asks for a command that is as new as the nodes.
- **Test.** `tests/erasure/test_previous_commands.py`, expected to fail.

# The restore command of 0.5.0 brings erased keys back

- **Found by** a model, testing the fixes.
- **How it showed.** In a finalized cluster, a key was erased and its table dropped. The old command restored an earlier backup with that key, and gave no warning.
- **Cause.** The command collects the cluster's receipts, and the old one does not know of them. The nodes accept its requests.
- **Fix.** A restore says that it will ask for the receipts when it creates a table. A finalized cluster refuses one that does not, if it has that table or remembers erasures of it.
  The old `backup` leaves the receipts of dropped tables out, so a cluster that has any gives it no partition. With no stream table left it asks for none, and writes a backup that tells the location nothing.
- **Cost.** One byte in a request. The old command can no longer make a copy of a live table there.
- **Test.** `tests/erasure/test_previous_commands.py`.

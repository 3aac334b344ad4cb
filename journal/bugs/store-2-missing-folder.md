# A replica whose folder was gone was never rebuilt

- **Found by** a model tester of the storage.
- **How it showed.** The loss was noticed, but every install failed to rename its files, and the partition was fetched again and again.
- **Cause.** `Folder` remembered that it had made its directory.
- **Fix.** It makes the directory again if that is not there.
- **Cost.** One `stat` for each file that is written.
- **Test.** `tests/recovery/test_failing_storage.py`.

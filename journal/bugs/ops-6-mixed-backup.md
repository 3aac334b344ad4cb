# A restore from mixed files succeeded

- **Found by** a model tester of the operator's tools.
- **How it showed.** One backup was copied over another, one file short. The restore exited 0 with 2,494 of 3,000 records.
- **Cause.** Each file had a checksum of its own, and nothing tied it to the manifest.
- **Fix.** The manifest has each file's checksum, which is compared before any of its rows is sent. Rows are counted too, which is all that an older backup allows. A
  first try read the whole backup before it began; that doubled the reading and caught nothing more.
- **Cost.** Four bytes a file in the manifest.
- **Test.** test_a_file_of_another_backup_is_refused.

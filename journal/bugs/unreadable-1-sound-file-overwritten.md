# A catalog or clock whose file could not be opened was overwritten with nothing

- **Found by** a model, testing the fixes.
- **How it showed.** Three nodes started without permission to read `catalog-replica`, or a table's `clock`. Once that was mended and they were restarted, the group had no leader, since each replica needed a snapshot. 0.5.0 is whole afterwards.
- **Cause.** Since the fix of leads-4, `SmallGroup` starts from nothing after any failed call. After an hour, or `--scrub-every` if that is shorter, `keep_file_young` writes that state over the sound file.
- **Fix.** A file that could not be read is not renewed until the group has saved a state, from its log or from a peer. A damaged file is renewed as before.
- **Cost.** None.
- **Test.** `tests/recovery/test_unreadable_files.py`.

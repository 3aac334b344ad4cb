# One damaged manifest stopped every `--keep`

- **Found by** a model, reading 0.5.0.
- **How it showed.** `backup --keep` failed, and removed nothing, so the location grew and kept erased bytes.
- **Cause.** It read every manifest, and gave up at the first error.
- **Fix.** Such a backup is named, stays, and does not count. The files that are older than its manifest stay too, so it can still be mended.
- **Cost.** None.
- **Test.** test_keep_passes_over_a_damaged_backup_and_spares_its_files.

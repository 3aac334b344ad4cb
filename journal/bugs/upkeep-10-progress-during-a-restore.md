# Progress during a restore closed windows over the other feeds

- **Found by** a model, testing 0.5.0.
- **How it showed.** A sender posted no rows with `progress=now`. A half-filled window became final, and another feed's 30 records were late.
- **Cause.** Only rows were refused, and the backup's feeds were opened last.
- **Fix.** The gate of [upkeep-9](upkeep-9-erase-during-a-restore.md) also refuses progress, seals and the closing of feeds, but for the restore's own.
- **Cost.** None.
- **Test.** test_a_table_refuses_everything_during_its_restore.

# A backup took its layout from its location

- **Found by** a model, testing the upgrade from 0.5.0.
- **How it showed.** A finalized cluster's first backup wrote its catalog in layout 6, and so would have lost the new fields. And one backup in layout 7 made older ones unrestorable in clusters of layout 6 (keeper-2).
- **Cause.** A command never learnt the cluster's layout, but activated that of any object that it read.
- **Fix.** It activates the cluster's, and reading a backup's documents activates none. Receipts are written in layout 6, since older backups need them. A backup starts over if the upgrade is finalized meanwhile.
- **Cost.** None. The commands of 0.5.0 still fail at a location that has a newer backup.
- **Test.** `tests/upgrade/test_backup_layouts.py`.

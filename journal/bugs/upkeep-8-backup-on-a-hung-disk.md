# One hung disk hung a running backup

- **Found by** a model, testing 0.5.0.
- **How it showed.** The backup stood at 4 of 6 partitions for over 120 s, while writes and queries went on.
- **Cause.** The node still answered, and a copy may take 24 hours.
- **Fix.** A copy gives up once its node has handed the table over for its disk, as scans do. So does a restore's.
- **Cost.** A timer for each copy.
- **Test.** test_a_backup_leaves_a_node_whose_disk_hangs. None shows it for a restore.

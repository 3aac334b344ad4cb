# Erased records came back after the restore of a backup of 0.4.0

- **Found by** a model, testing the fixes.
- **How it showed.** The restore left the erased records out. Its Kafka subscription then read the topic from the beginning and saved them again, and `millrace.erasures` was empty.
- **Cause.** Such a backup has rows and no images, and receipts reached a new table only in an image.
- **Fix.** Each partition that has receipts first gets an image without rows. Logging the erasures again would have needed their keys, which the backup need not have.
- **Cost.** One more request for each such partition.
- **Test.** test_an_upgraded_cluster_applies_its_erasures_to_a_backup_of_0_4.
  The backup's erased invalid rows came back at first. The new table now refuses them [by their text](erase-7-invalid-row-sent-again.md), as from any sender: test_a_backup_of_0_4_loses_its_erased_invalid_rows.

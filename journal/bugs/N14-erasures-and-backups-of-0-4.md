# A backup of 0.4.0 brought erased keys back

This is [outside the fault model](../outside-the-fault-model.md), and the promises say so. Its test, if any, asserts that behaviour.

- **Found by** a model, reading 0.5.0.
- **How it showed.** It was a known limit.
- **Cause.** Such a backup stands alone, so nothing told its restore of erasures.
- **Fix.** The restore asks its cluster, and leaves those records and saved rows out as it sends them.
- **Cost.** The restored table has no receipts, so it takes those records if they are sent again.
- **Test.** test_an_upgraded_cluster_applies_its_erasures_to_a_backup_of_0_4, and test_a_restore_applies_later_erasures_to_windows_of_0_4.

## Why the rest has no fix

**Another cluster restores a key whose erasure no backup has followed.** Such a restore reads only the location, since the first cluster may be gone. So it gives the same table whether or not a key was erased after the last backup, unless the erasure wrote to the location.
It cannot: nodes keep no credentials, and a location may be a directory on the operator's machine, or a copy on a shelf. Encrypting each key's records and destroying its secret only moves the problem, since a backup must have those secrets to be of any use.

**A guess can be confirmed.** A resent erased record must be refused for ever, also after a restart from the disks alone, or a restore from a backup alone. Any other record must be saved.
So whoever has the disks or a backup can start a cluster on them, send an old record of the guessed key, and see whether it is stored. No way of keeping the receipts changes that.
It would take a secret that is kept elsewhere, without which no backup could be restored. Encrypted disks and buckets give just that.

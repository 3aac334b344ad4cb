# A table with 20,000 open feeds could not be restored

- **Found by** a model, testing 0.5.0.
- **How it showed.** The restore failed at the limit of feeds. It also closed a user's feed that was named `restore`.
- **Cause.** Its own feed was still open while it opened the backup's.
- **Fix.** It closes its own first.
- **Cost.** None.
- **Test.** RestoreLimitsTest.ItsOwnFeedIsClosedBeforeThoseOfTheBackupOpen. Opening 20,000 takes too long for a test.

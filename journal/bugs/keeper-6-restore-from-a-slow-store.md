# A restore from a slow store always failed

- **Found by** a model, testing 0.5.0.
- **How it showed.** At 119 kB/s it gave up just after a partition had been fetched, and dropped its tables.
- **Cause.** The time that the other replicas have to copy an image ran during its fetch.
- **Fix.** The fetch does not count.
- **Cost.** None.
- **Test.** RestoreLimitsTest.AFetchMayTakeLongerThanItsReplicasMay.

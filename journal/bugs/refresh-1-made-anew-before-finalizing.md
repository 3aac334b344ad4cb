# A subscription that is made anew before finalizing forgets its invalid messages

- **Found by** a model, in a random run of upgrades. It is open until the upgrade is finalized, and 0.5.0 does the same.
- **How it shows.** One message is set aside, and the subscription is dropped and created again. After `--finalize`, `REFRESH PUBLICATION` does not read that message. It stays in `<table>_aside`, and moving the group's offset back with Kafka's tools reads it again.
- **Cause.** Layout 6 has no place for a dropped subscription's offsets, and nodes of 0.5.0 must apply a drop to the same effect.
- **Why it is open.** No fix was built. Finalizing could take offset 0 for every partition's first invalid message, but each first refresh would then read whole topics, with what `latest` had skipped.
- **Test.** test_a_refresh_finds_what_was_invalid_before_a_drop_and_an_upgrade, expected to fail.

# A subscription that is made anew before finalizing forgets its invalid messages

- **Found by** a model, in a random run of upgrades. It showed until an upgrade from 0.5.0 was finalized.
- **How it shows.** One message is set aside, and the subscription is dropped and created again. After `--finalize`, `REFRESH PUBLICATION` does not read that message. It stays in `<table>_aside`, and moving the group's offset back with Kafka's tools reads it again.
- **Cause.** Layout 6 has no place for a dropped subscription's offsets, and nodes of 0.5.0 must apply a drop to the same effect.
- **Fix.** No running cluster has layout 6 any more. Taking offset 0 for every partition's first invalid message was weighed, but each first refresh would then have read whole topics.
- **Test.** `test_a_refresh_after_an_upgrade_and_a_change_saves_no_message_twice` makes the subscription anew before it finalizes an upgrade from 0.5.1.

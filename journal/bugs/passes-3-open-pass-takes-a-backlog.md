# A pass that was left open gives its rule to messages that it never read (open)

- **Found by** a model, testing [the fix for upgrades](passes-2-disabled-for-the-upgrade.md).
- **How it shows.** Messages that no reader had fetched are saved by the former zone, five hours off, without an error. There are two ways to that:
  - A subscription is disabled under 0.5.0. After `--finalize` it is dropped, and created again with another zone. All 25 messages of its backlog went by the old one, as did those of a topic that had been made anew.
  - A topic is denied, and the nodes restart. The subscription is disabled, shows `disabled`, and gets another zone. The messages that came before it was enabled went by the old one.
- **Cause.** A [pass](../kafka-rules.md) whose reader is gone is closed where the log ends, and here that is asked only after the backlog has come.
  The pass from an upgrade has no witness once the group's offset is gone, so nothing shows that the topic is another. And `close_passes_left_open` overlooks a topic that it cannot list.
- **What avoids it.** In the first case, setting the group's offsets with Kafka's tools before creating it again: the backlog then went by the new zone.
- **Why it is open.** It was found late, and no fix was built. Ending the upgrade's pass at the group's offset was the earlier design, and saved messages twice.
  A disabled reader could take that pass's witness while the offset is still there, and could show `failing` for as long as it cannot close a pass.
- **Test.** `test_a_topic_that_is_made_anew_after_an_upgrade_goes_by_the_new_zone`, expected to fail. The denied topic has none.

# A pass that was left open gives its rule to messages that it never read

- **Found by** a model, testing [the fix for upgrades](passes-2-disabled-for-the-upgrade.md).
- **How it shows.** Messages that no reader had fetched are saved by the former zone, five hours off, without an error. There are two ways to that:
  - A subscription is disabled under 0.5.0. After `--finalize` it is dropped, and created again with another zone. All 25 messages of its backlog went by the old one, as did those of a topic that had been made anew.
  - A topic is denied, and the nodes restart. The subscription is disabled, shows `disabled`, and gets another zone. The messages that came before it was enabled went by the old one.
- **Cause.** A [pass](../kafka-rules.md) whose reader is gone is closed where the log ends, and here that is asked only after the backlog has come.
  The pass from an upgrade has no witness once the group's offset is gone, so nothing shows that the topic is another. And `close_passes_left_open` overlooks a topic that it cannot list.
- **Fix.** [A rule changes only once every pass is closed](../kafka-rules.md#a-rule-changes-only-between-passes). Both ways now meet a refusal, and a reader that cannot close its pass does not show `disabled`.
- **Not chosen.** Ending the upgrade's pass at the group's offset was the earlier design, and saved messages twice.
- **Tests.** `test_a_successor_finishes_under_the_old_rule_before_that_can_change` and `test_the_open_passes_of_0_5_0_give_their_zone_to_no_later_message`.

# An open pass of a former rule still ended at the log's end

- **Found by** reading the fix for [passes-3](passes-3-open-pass-takes-a-backlog.md), before its release.
- **How it shows.** Messages that came after a change are read by the rule before it, in two cases.
  - 0.5.1 changes the zone while no reader can reach the topic, and the cluster is upgraded. The whole backlog then gets the old zone.
  - A first zone is given after a failover. Later messages whose event time has an offset get UTC in their other timestamp columns.
- **Cause.** The pass was closed where the log ended when a reader next reached Kafka. A first zone was exempt from the pause, on the guess that only event times depend on it.
- **Fix.** A first zone pauses the readers as any change does. A reader that sees a node of 0.5.1 change its rule closes its passes at the bound that it already knows.
  If a pass is still open under another rule, and Kafka has messages after the group's offset, that partition waits and says so. Setting the offset with Kafka's tools states where the new rule begins.
- **Not chosen.** Ending it at the group's offset would save messages twice after a lost commit.
- **Cost.** A first zone cannot be given inside a transaction while the subscription is enabled.
- **Tests.** `test_a_pass_that_0_5_1_left_open_gives_its_zone_to_no_later_message` and `test_a_first_zone_applies_to_all_that_comes_after_a_failover`.

# Dropping a Kafka subscription made its backlog late

- **Found by** a model tester of the clients and connectors.
- **How it showed.** A drop moved the watermark 28 minutes, and 28 finals had half their records.
- **Cause.** Its feeds were closed one by one, and the watermark followed those that were left.
- **Fix.** They are retired in one step. If other feeds then cross time that they had not reached, the windows name them.
- **Cost.** None.
- **Test.** test_a_drop_releases_no_time_that_a_partition_had_not_reached, and TimekeeperTest.RetiringFeedsReleasesNoTimeThatOneHadNotReached.

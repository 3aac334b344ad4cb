# One slow clock at a restart stopped retention for an hour

- **Found by** a model tester of the core.
- **How it showed.** Tables said that the cluster's clock had leapt, though only one node's had been a day behind.
- **Cause.** The earlier of two clocks that disagreed was believed, so the true time looked like a leap.
- **Fix.** Only a time that is sure is believed.
- **Cost.** None.
- **Test.** TimekeeperTest.TheEndOfADoubtAboutASlowClockIsNoLeap.

# A publication from 0.5.1 stopped though it had missed nothing

- **Found by** a model, upgrading the real 0.5.1 with topics that had been cut. No release had it.
- **How it showed.** The publication stopped at a late record, which could remove no row, or at a change of a window whose messages were all still in the topic. Another stopped at the upgrade because its view had once had other windows, though it had exchanged them all.
- **Cause.** A cut partition's first message, or the cursor at each failover, was the only bound on what Kafka had deleted. The check for old windows did not ask which window the publication had sent first.
- **Fix.** See the [modes](../publication-modes.md). Old edges that lie before the first window sent are ignored.
- **Tests.** `publications/test_from_the_last_release.py`, and `test_one_that_has_exchanged_all_its_old_windows_goes_on`.

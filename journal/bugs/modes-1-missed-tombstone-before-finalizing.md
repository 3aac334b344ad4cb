# A publication without a mark could miss a tombstone

- **Found by** a model, reading the design of the [modes](../publication-modes.md). No release had it in this form.
- **How it showed.** A sender ended between a commit and the saving of its cursor. Kafka deleted that commit, and one of its rows left the view. The next sender sent the window as new, and the consumer kept the row. Partitions that were added while no sender ran went unnoticed too.
- **Cause.** The topic's mark was not stored until the upgrade was final, and 0.5.1 stores none. A sender without one assumed that no window after its cursor had been cut.
- **Fix.** The mark is always stored. A sender that finds none assumes that any closed window may have been sent, and stops if Kafka may have cut one that may have lost a row.
- **Tests.** `publications/test_from_the_last_release.py`.

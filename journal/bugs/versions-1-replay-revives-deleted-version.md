# A replay revived a deleted version once a lower one was inserted

- **Found by** a model, testing 0.5.0.
- **How it showed.** Delete version 5, `INSERT` version 1, replay the feed: version 5 was back.
- **Cause.** A tombstone's version counted only while the key had no row, and the next tombstone forgot it.
- **Fix.** Lookups give the highest deleted version beside a held row too, and each new tombstone carries it on until a row has passed it. Refusing the lower `INSERT` would have been shorter, but that is the only way to take back a version that is wrongly high.
- **Cost.** Correcting a row that is in memory now asks the filters of the files of its time. A feed's true correction below the deleted version is a `conflict`.
- **Test.** `test_a_replay_revives_no_deleted_version_over_a_lower_one`, seen to fail on 0.5.0.

# Revisions stood still for a minute after leaders had moved

- **Found by** a model, checking a record of clients under faults against the promises.
- **How it showed.** In two runs, a subscriber under `emit=all` got no revision for about 60 s. In one, its open windows kept an erased key for that long. Finals were right.
- **Cause,** by reading, since about 100 aimed faults did not repeat it. Shards agreed on open panes by a random number of each of the leaders' cache entries. Shards that are served by different entries then disagree until those are united, which takes a minute.
- **Fix.** Shards compare where each partition last corrected or rejoined the records of their open windows, which is the same in any entry. A window that has had no revision 10 to 20 s after an erasure is given out as `incomplete`, without rows. That also covers one that has grown too large to be revised.
- **Tests.** `Decisions.OpenPanesAgreeByTheirCorrections...`, and `views/test_erased_keys_in_open_windows.py`.

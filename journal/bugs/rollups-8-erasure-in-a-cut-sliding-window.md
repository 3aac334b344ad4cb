# An erasure sent a destination totals that the roll-up never had

- **Found by** a model, comparing webhooks with their views under load.
- **How it showed.** After an erasure, a few windows of a sliding total were lower at the destination than in the view, for good. 0.5.0 has it too.
- **Cause.** Retention had taken some of those windows' records, so they stay as they were saved. But the mergers still held their panes, took the key's other records out, and published the difference.
- **Fix.** A subscriber reads such a window of a roll-up, instead of taking the mergers' rows.
- **Cost.** One read of each such window.
- **Test.** test_an_erasure_sends_no_change_of_a_sliding_total_that_retention_has_cut_into.

# A second reading of the checks that changed with the fixes of five kinds

The reader is a model that wrote none of these changes. It read the diffs, and ran nothing of its own.

| check | change | verdict |
|---|---|---|
| Tests of clocks' leaps, and the simulation's | They confirm by `confirm_time` or minutes of records, and not by one record | Follows the new rule, and a new test asserts that one request confirms nothing |
| Tests of invalid rows in erasures and restores | They expect other keys' text to stay, or a refusal | Stricter |
| `test_zones`, `RowsTest`, `test_behind_these_...` | They expect the new refusals | Follow the changelog's breaks |
| `harness/lakes.py` | DuckDB reads copies of the files | It no longer tests DuckDB beside a replacement, so lake-4 is a known issue |
| `test_paused_nodes` | It repeats where it skipped itself | Stricter |
| `LargeViews.RevisionsThatTogetherOutgrow...` | Its small view slides by 5 s, and not 10 | The old limit was no promise for a slide of 10 s. The limit is the same |
| The simulation's stalled subscribers | A node of 8 MiB may disconnect one after 2 s | That is the manual's rule. It does not check that the share was really full |
| The simulation's last word, in seeds with tiny pages | The notice is due in 60 s as before, and a view of rows gets 20 ms more for each page | **Weaker** for the rows, in a setting that only seeds have |
| The simulation's deadline for a new view | It counts from the last window that had closed before the view was made | **Weaker** while a new view catches up, though each such window must still come in time |
| `SetsOnDifferentShards.ShareTheScansOfTheirBacklogs` | The median of nine seeds, in place of one | **Weaker for one run.** The inefficiency is older than the change that showed it, and is [listed](bugs/widths-shards-out-of-step-scan-apart.md) |

The simulation's epilogue may now pause for over a minute, which limits nothing of the product. `plant_bugs.py` has not been run against the changed checks.

Not read by a second reader: the upgrade tests that now finalize before `restate` or `erase ... before`, and the new expected values of `time_bucket`'s months.

The script of followed-12 takes a provisional revision for the whole window, though that has only the changed rows. Two readers applied the revisions instead, and none of 1,608 lost a record. So it is no bug.

# A full log took each retry of a change to the catalog, and a checkpoint every half hour

- **Found by** the simulation: seed 3020726, one of 40,000.
- **How it showed.** A node that could not write tables had a full log for 18 s, which grew to 1,444 KiB where the check allowed 1,440. Traced, its 71 writes were:

  | Writes | What they held |
  |---|---|
  | 31 | The catalog's commands. The last 27 commands were only 6 proposals, sent again and again while links broke and the leader's disk was slow |
  | 22 | Terms, votes, and restarts of a group's log at its leader's base |
  | 10 | Members, with the few commands beside them |
  | 8 | Checkpoints, one whenever the newest segment had reached half of `file_age_max`: 1.5 s there, 30 minutes by default |

- **Cause.** Two kinds of write came with time and not with changes. The catalog's leader logged every retry, for the 8 s that its sender tries, and
  recognised it only when applying it. And a log began a new segment by age for as long as it stayed full, though that frees nothing while an older one has to stay.
- **Fix.** A retry waits for the proposal that is in the log, or gets its remembered outcome. A log with no room begins a segment by age only if it has no
  older one. `Keeper::propose` also no longer touches a keeper that was destroyed while it waited, which was seen in the code and never in a run.
- **Cost.** None. The check is unchanged.
- **What is left.** The seed passes, but as another run, since the fixes alter its course from early on. With them switched on only after the log had filled, at 25
  different moments, 22 runs passed and 3 failed the same check. The two that were traced had no repeat and no checkpoint by age. The check allows a page for an election and none for a
  refused change, and an election can cost a full follower several: it restarts its log at each move of the leader's base until that base reaches the new term. That ends with the leader's entries of
  earlier terms. Declining those restarts was not tried, since a leader may need one to commit its first entry. So a rare seed can still fail this check. The check also
  counts a leap of the catalog's version as millions of changes, after which it limits only the writes for tables, until the log has room again.
- **Test.** `CatalogTest.AChangeIsLoggedOnceHoweverOftenItsSendersLinkBreaks` (13 entries for one change before) and `PushingBack.AFullLogDoesNotGrowWithAge`
  (320 KiB in two idle minutes before), both seen to fail.

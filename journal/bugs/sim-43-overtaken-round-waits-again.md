# The rest of an overtaken round of changes waited 30 s more

- **Found by** the simulation, in seed 35, a wild run.
- **How it showed.** A subscriber under a policy, of a view on a view on a roll-up, was told at 72 s that the period had `changed`, and at 99 s still lacked the rows of a record that was saved at 36 s.
- **Cause.** A notice puts windows in doubt, so under a policy the round that is being sent is given up and planned anew. All its windows then counted as waiting, and `ChangeFollower::next_due` gave the end of the first 30 s that held back any of them.
  Those were the 30 s of the windows that the round had just sent. The others, which nothing held back, waited as long.
- **Fix.** A round is due at once if any waiting window has not come whole in the last 30 s. That replaces the special case in which none had.
- **A wrong guess** was that this is [sim-39](sim-39-subscriber-lacks-a-row.md). The subscriber had not resumed since 27 s, and its notice came in time.
- **Test.** `UnderAPolicyOnCounts.TheRestOfAnOvertakenRoundDoesNotWaitForTheWindowsThatItHasSent`.

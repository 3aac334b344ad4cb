# A subscriber that resumes can hear of a change after more than 60 s (open)

- **Found by** the simulation, in seed 201535, a mild run with pages of one row.
- **How it shows.** At 86.9 s, the subscriber of a view of rows lacks a record that was saved at 26.8 s. With the check put off, the window comes at 90.3 s, so the change is late and not lost.
- **Cause.** Slow rows keep the 60 s only because `ChangeFollower::announce_overdue` sends `changed` after 45 s. It counts from when this subscription heard of the restatement, so each resume begins the 45 s again. Faults moved this subscriber at 38, 69 and 79 s, and its notice came at 124 s. None of those subscriptions had a policy.
- **A fix** needs a restatement's age at a resume, so a time in the clock's log or in the cursor.
- **Rejected.** Announcing at once on a resume would have everyone who missed a change read the period again. A shorter wait there would mend this seed, and not the promise.
- **Test.** None yet but `millrace_simulate 201535`.

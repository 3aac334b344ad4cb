# CALL restate held all of a table's finals

- **Found by** a model tester of the views.
- **How it showed.** Restating 60,000 day-old records took 49 s, and no live window turned final meanwhile.
- **Cause.** A merger sealed and published nothing while any restatement was unfinished, and a leader refused panes once its partition had finished one that others
  had not. The restatement was long because it waited for a commit at each change of feed.
- **Fix.** A merger seals the panes outside the unfinished periods, and publishes up to the first window that one of them holds. A pull names the restatements that spare its
  ranges. A restatement writes all feeds at once, and waits only between rivals for one key; the same call takes 0.1 s. At first reads of the period's old finals were let through too.
  The simulation, with restatements slowed, then found a record in the table that its window lacked, so those wait as before.
- **Cost.** One field in the protocol. A period that reaches into a view's open windows still holds that view, and an accepted loss holds all.
- **Test.** `test_a_restatement_holds_no_finals_of_another_period`, `test_feeds_that_took_turns_are_restated_in_few_commits` and
  `Decisions.ARestatementHoldsOnlyThePanesOfItsPeriod`.

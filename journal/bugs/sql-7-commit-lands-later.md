# A commit in doubt was made after a query had shown it unmade

- **Found by** a model tester of SQL.
- **How it showed.** COMMIT gave 57P03, a query counted no row, and once two disks or a link recovered the row was there.
- **Cause.** A proposal stayed valid after its sender had given up, and a read left out entries that were logged and not yet committed.
- **Fix.** A proposal expires before its sender gives up. Nodes' clocks differ, so the time is by the steady clock of the leader, which its replies carry, and
  only that process takes the proposal. While an expired one is in its log and undecided, the leader confirms no read.
- **Cost.** Two fields in messages. While a commit is in doubt the catalog counts as down, and the first change after an election can take two more calls.
- **Test.** CommitTest.WhatAQueryShowsOfACommitInDoubtStaysSo, and test_what_a_query_shows_of_a_commit_in_doubt_stays_so.

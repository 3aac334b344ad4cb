# `verify` called right windows wrong under retention

- **Found by** a model tester of the operator's tools.
- **How it showed.** WRONG for the oldest windows in 11 of 60 runs, and in others an error about retention.
- **Cause.** [The same survey](ops-3-resume-skips-expired.md), and `verify` read the marks only once.
- **Fix.** It goes on from where it was with new marks when retention or a restatement moves, and reads them again before it calls a window wrong.
- **Cost.** None.
- **Test.** `Deliveries.VerifyingLeavesOutTheWindowsThatExpireMeanwhile`.

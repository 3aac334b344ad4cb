# A report that had been overtaken held the watermark through three failovers

- **Found by** seed 505 of b8b68834, a mild run in which a final was over 5 s late.
- **First cause.** A sender's report waited behind a cut link for 2 s, while its later ones reached the clock through other nodes. When the link healed, the clock took it for the latest, and waited for a request that had long ended. The sender had nothing more to say.
  The reverse was possible too, and worse: an old report lacks a write that has begun since, so the watermark could pass that write without naming it. No seed had shown that.
- **Second cause.** A silent sender holds for 3 s, but each new leader of the clock began them again, and a drain moved the clock every 2 s. That was also suspected of the long hold in [seed 448](sim-19-check-of-a-window-that-a-write-keeps-open.md).
- **A wrong guess** was an unnamed `DELETE` that had just ended. The sender was a named feed's, but an inherited hold shows as an unnamed write.
- **Fix.** Each report has its sender's age, and the clock ignores what an older one says of running writes (`partition/clock/report_order.h`). The clock's record has the patience that is left, in steps of 0.5 s.
- **The rest.** The ages are not replicated, so a new leader could take an overtaken report. Now a report carries the term of its sender's last receipt, and a leader hears only those of its own term (`FeedTest.AReportFromAnEarlierTermEndsNoWrite`).
- **Held by** `TimekeeperTest.AReportThatWasOvertakenNeitherEndsAWriteNorRevivesOne` and `FailoversDoNotProlongTheWaitForASenderThatHasDied`.

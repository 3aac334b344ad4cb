# A loss of power brought expired audit segments back

- **Found by** `AuditLogTest.AUserPushesOutOnlyTheirOwnRows`, once the reserve had shifted the simulation's random draws.
- **How it showed.** After a loss of power, a section had 635,588 bytes where its limit was 524,288. The next block that was written to the log would have removed the excess again.
- **Cause.** The folder was not synced after old segments were removed.
- **Fix.** It is synced then, which is about once for each full segment.

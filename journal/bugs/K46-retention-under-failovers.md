# Retention never moved while the clock kept failing over

- **Found by** the project's own list of known issues.
- **How it showed.** In the fault run, records expired only once the faults were over.
- **Cause.** Finals get 20 s before their records may go, and each fault began that time anew.
- **Fix.** The clock's record also adds up the time between faults, and 90 s of it are enough.
- **Cost.** A log entry every 1 to 10 s for a table with views and a retention.
- **Test.** TimekeeperTest.RetentionMovesThoughTheClockKeepsFailingOver.

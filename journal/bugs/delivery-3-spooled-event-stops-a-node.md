# A node stopped when a subscriber's events went to disk

- **How it showed.** An invariant of the codec broke, on one of 80 machines and in the tests of delivery. No release has it.
- **Cause.** Events had gained a field for gzip, and the spool named no layout. That change was merged after its own tests alone.
- **Fix.** The spool uses the newest layout, since only its own process reads it.
- **Tests.** Those that spool events already failed.

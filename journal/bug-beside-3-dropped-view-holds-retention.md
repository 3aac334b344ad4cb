# A view that was made shorter and dropped still held retention (partly open)

- **Found by** a model tester of the fixes
- **How it showed.** Nothing had expired 40 s after the drop, at a retention of 5 s.
- **Cause.** The fix of parts-2 ended its hold early only if no other view of the table was ever replaced.
- **Fix.** The clock's leader notes which views had been replaced before the hold, and ends it when only those are left. Looking for the shortened view's name
  would have taken a rename for a drop. **Not mended:** a new leader knows of none, and a view that is first replaced during the hold counts as shortened. The records
  then stay for up to an hour. That needs the view's id in the clock's stored record.
- **Cost.** None.
- **Test.** `ShortenedViewTest`, whose case of a failover is expected to fail. The plain case was seen to fail first on three nodes.

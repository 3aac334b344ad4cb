# A view that was made shorter and dropped still holds retention (open)

- **Found by** a model tester of the fixes
- **How it showed.** Nothing had expired 40 s after the drop, at a retention of 5 s.
- **Cause.** The fix of parts-2 ends its hold early only if no view of the table was ever replaced.
- **Fix.** Not tried. The hold should name its view.
- **Cost.** None.
- **Test.** None yet.

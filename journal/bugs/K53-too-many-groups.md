# The test of too many groups was given more groups

- **Found by** a model's review of the tests.
- **How it showed.** It went from 60,000 to 100,000 when views were allowed to borrow memory.
- **Cause.** The test was wrong then: it needs a window that does not fit, the room had grown by three fifths, and 70,000 groups were answered.
- **Fix.** It has 96,000, which is the old number in proportion. Trying other sizes showed that [fewer groups fit now](capacity-1-fewer-rows-fit.md).
- **Cost.** None.
- **Test.** `Results.AViewWithTooManyGroupsFailsAlone`.

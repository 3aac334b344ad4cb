# A plain view's replacement committed beside a new view above it, which then gave wrong rows

- **Found by** a model tester who had not written the code. One view came to have an `AS_OF` without a side, and the other put a window that is closed on the right over it. Alone, either statement is refused.
- **Cause.** `check_views_above` ran only with the statement.
- **Fix.** The catalog's replicas cannot bind texts. So the step lists the plain views that it was checked against, above and below, and gets `40001` if there is a new one. That holds only where one of them has an `AS_OF`, so tools that replace many views side by side seldom conflict.
- **Test.** `ValidityTest.AWindowThatIsClosedOnTheRightNeverComesToMeetAnUnsidedJoin`.

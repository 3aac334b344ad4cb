# Any error that left a background task, and any broken invariant, ended the node

- **Found by** reading. [drop-2](drop-2-followed-view-without-panes.md) and matrix-1 were such cases.
- **Cause.** A task that nobody awaits had nobody to fail.
- **Fix.** [A bug fails the work that meets it](../bugs-fail-their-work.md).
- **Test.** `BugInView` and `Bugs` in `src/cluster_sim/tests/bugs_test.cpp`.

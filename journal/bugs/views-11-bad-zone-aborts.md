# A misspelt zone in one view aborted two or three nodes

- **Found by** a model tester of the views.
- **How it showed.** `max(ts AT TIME ZONE 'Europe/Berlinn')` was accepted by `CREATE`, and the mergers then ended with SIGABRT, again after each restart.
- **Cause.** `CREATE` compiled no expression. The merger first did, in the middle of `Tenure::assign`, which then had fewer sets than its `Merger`.
- **Fix.** `CREATE` calls `window::compile`, which compiles every expression and state. Nodes use the same call, so a bad view that is already stored joins no
  layout, and reading it gives its error. Behind that: a replica tries each set before it adopts it; a view without a set is computed where it is read; a failure
  to plan, publish or revise gives up just that family or set; and so does an error in a scan that cannot be blamed on one view.
- **Cost.** Each view's expressions are compiled once more on each node.
- **Test.** `Containment.AStoredViewWithABadZoneInAnArgumentFailsAlone`, `test_a_view_with_a_bad_constant_is_refused`.

# The simulation refused a new query's final of a window that progress had passed

- **Found by** the simulation, in seed 100674.
- **How it showed.** A window closed without rows, and progress passed it. The view got another filter, and the subscriber moved to another node. There it got that window as `final`, with rows.
- **Cause.** The check was wrong. A `progress` message has no cursor, so the subscriber had resumed from before the window. It got what anybody gets who left at that cursor, and no final had been sent before.
  In [sim-7](sim-7-final-after-its-progress.md) the records had changed, which a node can tell from the cursor.
- **Fix.** Such a final is taken, if progress had passed it under an earlier query before the subscriber resumed, and neither that window nor a later one has come. Its rows are judged as ever.
- **Test.** That seed passes with the new check and the same schedule.

## The check made exact

That excuse took such a final as a restatement, so nothing checked that the new query's finals came in order, or that it skipped no window with rows. It also rested on a half truth: a `progress` event has a cursor, which a browser keeps.

Half the simulated subscribers now keep those cursors, and no final may ever come behind their progress. For the others, a new query takes progress back exactly to where the resumed subscription has come, and every window from there is checked as a first final.

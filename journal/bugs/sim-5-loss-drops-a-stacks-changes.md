# After an accepted loss, a stacked roll-up kept outdated totals

- **Found by** the simulation.
- **How it showed.** Records were corrected, the lower roll-up saved that, and the records expired. A loss was accepted before the upper roll-up had saved it too. Its total then went back from 400 to 201 for good, while its source had 400.
- **Cause.** A loss must not restate a stack's windows before the cutoff, since it may have taken their source. The saver left out every change there, also those that it still owed.
- **Fix.** Only the loss's own period ends at the cutoff.
- **Cost.** A window that lacks a change is computed again even if the loss has taken its source, and then fails.
- **Test.** `Stacks.ALossKeepsTheChangesThatOnlyTheSourceHasSaved` in `src/cluster_sim/tests`.

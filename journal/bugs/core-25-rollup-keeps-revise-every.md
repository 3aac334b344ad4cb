# A roll-up's revise_every could not be changed

- **Found by** a model tester of the core.
- **How it showed.** CREATE OR REPLACE with the same query and another revise_every was refused as a new query.
- **Cause.** The option is part of the plan, and all that is computed or saved for a view goes by its plan's id.
- **Fix.** If only that option differs, the stored plan is changed under the same id, and nodes compile it again as they do after a rename. Its query, old meanings and saved windows stay.
- **Cost.** A flag in the catalog's `ReplaceView` step.
- **Test.** `test_a_rollup_can_be_revised_more_often`, which was expected to fail, and now also waits for the revisions.

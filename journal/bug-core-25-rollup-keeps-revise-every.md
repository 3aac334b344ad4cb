# A roll-up's revise_every cannot be changed

- **Found by** a model tester of the core.
- **How it showed.** CREATE OR REPLACE with the same query and another revise_every is refused as a new query.
- **Cause.** The option is part of the plan, and all that is computed or saved for a view goes by its plan's id.
- **Fix.** Not mended. It needs a plan that changes under the same id, on every node that has compiled it. Nothing is lost by the refusal.
- **Cost.** None.
- **Test.** `test_a_rollup_can_be_revised_more_often` is expected to fail.

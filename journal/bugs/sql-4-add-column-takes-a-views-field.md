# ADD COLUMN took a field from a view that read it

- **Found by** a model tester of SQL.
- **How it showed.** With either statement in an open transaction, or with a plain view, both succeeded and the view's sums turned NULL.
- **Cause.** The check ran when ALTER was bound, and knew only materialized views.
- **Fix.** The catalog cannot read plans, so each step carries what it was checked against, and is refused where it is applied if that no longer holds:
  AlterTable the fingerprints of the table's views, and a view the table's columns and open column. Plain views are bound, and the open column is followed
  through their plans.
- **Cost.** Fields and a step in layout 3. A plain view that shows the whole open column, as SELECT * does, holds up ADD COLUMN, as the manual said. A
  transaction can get 40001 for a view or column that would have done no harm.
- **Test.** DefinitionTest.AViewAndAColumnThatTakesItsFieldNeverBothCommit and APlainViewHoldsJustTheFieldsThatItReads.

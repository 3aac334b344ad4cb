# A dimension's change labelled the windows of views that do not join it

- **Found by** the project's own list of known issues.
- **How it showed.** After a backdated row, all the table's views showed `restated` for that time.
- **Cause.** The history of changes had only times.
- **Fix.** A change names its dimension, and labels only the views that join it. The entry had that id already, so each replica fills it in. Changes that touch, or that a long history folds together, label the views of both.
- **Cost.** Four bytes for each change. It needs layout 7.
- **Test.** test_a_change_of_a_dimension_leaves_other_views_final.

# A paged window whose filter failed ended as final

- **Found by** a model tester of the views.
- **How it showed.** Message 16 of 43 said `failed`, the last said `final`, and 32,165 rows were missing.
- **Cause.** Each page was filtered and labelled alone.
- **Fix.** The page that fails is the window's last, and has the cursor.
- **Cost.** None.
- **Test.** `Deliveries.APagedWindowEndsAsFailedWhereTheFilterFails`.

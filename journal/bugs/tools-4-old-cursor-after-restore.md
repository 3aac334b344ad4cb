# A restored cluster took the old cluster's cursors

- **Found by** a model tester of the operator's tools.
- **How it showed.** A subscriber resumed by itself, and never got the restored view's finals between the backup and its cursor.
- **Cause.** A cursor had the view's id but not the cluster's, and a restore hands out the same ids again.
- **Fix.** A cursor ends with its cluster's id, and another cluster refuses it with `22023`.
- **Cost.** Cursors are 17 characters longer. Those from 0.3.0 name no cluster, and are still taken.
- **Test.** `Deliveries.ACursorOfAnotherClusterIsRefused`.

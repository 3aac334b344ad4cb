# Reads of a large joining view fail amid changes of its dimension (open)

- **Found by** a model, testing [the fix of joins-4](joins-4-read-has-half-a-change.md).
- **How it shows.** With 100,000 groups on nodes of 160 MiB, one of 40 reads got `57P03` and another `53200`. None of 51 failed before that fix, but they had thousands of wrong rows.
- **Cause.** Not the new start of a read, as was first thought. The `57P03` is for a page of an open window that its merger no longer has, since it drops those when it is short of memory, and a new merger never had them.
  Mergers were short because of [versions that nothing counted](versions-1-mergers-keep-uncounted-panes.md), which also shrinks the room for a recomputation.
- **Fix.** In part. With those counted and bounded, none of 806 reads failed, against 2 of 495 before. That is too few to call it cured, and 2 of 640 still failed while nodes were stalled.
  A read cannot start an open window again once it has given a part of it, so a whole fix would have to put the pages on disk and copy them to followers.
- **Test.** `test_many_changes_of_a_dimension_under_a_large_view`, which may fail.

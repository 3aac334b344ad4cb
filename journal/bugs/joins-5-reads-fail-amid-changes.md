# Reads of a large joining view fail amid changes of its dimension

- **Found by** a model, testing [the fix of joins-4](joins-4-read-has-half-a-change.md).
- **How it shows.** With 100,000 groups on nodes of 160 MiB, one of 40 reads got `57P03` and another `53200`. None of 51 failed before that fix, but they had thousands of wrong rows.
- **Cause.** Not the new start of a read, as was first thought. The `57P03` is for a page of an open window that its merger no longer has, since it drops those when it is short of memory, and a new merger never had them.
  Mergers were short because of [versions that nothing counted](versions-1-mergers-keep-uncounted-panes.md), which also shrinks the room for a recomputation.
- **Fix.** With those counted and bounded, none of 806 reads failed, against 2 of 495 before, but 2 of 640 still did while nodes were stalled. A read cannot start an open window again once it has given a part of it.
  So the reader's node now puts all such pages on its disk before it gives out the first. If a merger loses them meanwhile, or the window does not fit in memory, it is computed from the records onto that disk.
- **Cost.** A large open window is written and read once more, even for a `LIMIT`.
- **Tests.** `views/test_large_open_windows.py`, and `test_many_changes_of_a_dimension_under_a_large_view`.

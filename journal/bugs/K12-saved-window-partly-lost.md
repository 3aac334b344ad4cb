# A saved window that lost part of its rows fails

This is [outside the fault model](../outside-the-fault-model.md), and the promises say so. Its test, if any, asserts that behaviour.

- **Found by** the project's own list of known issues.
- **How it showed.** After an accepted loss it gives XX001, and cannot be restated.
- **Cause.** Its records have expired, and every copy of some of its pages was given up.
- **Fix.** None is possible: the rows exist nowhere, and the rest alone would be a wrong answer. Windows that still have their records are saved again. A
  backup is the remedy.
  Keeping all pages in the partition of their head was built, so that a window is lost whole or not at all. The error went, but the same loss then took the small window beside
  it too, which read as having no rows, and one partition would hold all of a large roll-up. It was undone.
- **Cost.** None.
- **Test.** test_saved_windows_follow_an_accepted_loss covers those that have records. test_a_saved_window_that_lost_pages_and_records_can_be_read is expected to fail, after it has read
  the window beside it.

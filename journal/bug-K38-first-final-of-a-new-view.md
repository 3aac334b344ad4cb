# The first final of a new view can be late

- **Found by** a model that read the code and the manual.
- **How it showed.** A view that is new, replaced or upgraded reads its window's stored records before its first final, however long that takes.
- **Cause.** A final is a function of all its window's records, and no pane of that view exists yet.
- **Fix.** None. A window can have more records than any cluster reads in 5 s, and the watermark can pass it just after `CREATE`. Making `CREATE` wait for the scan would
  move the delay and not remove it, and would not help an upgrade. The scan is already divided among a leader's workers, and a [slow view](bug-access-12-slow-view-stops-finals.md) no longer holds up that of another.
- **Cost.** None.
- **Test.** `test_the_first_final_of_a_new_view_is_on_time`, expected to fail.

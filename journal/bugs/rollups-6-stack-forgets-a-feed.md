# A stacked view forgot a missing feed once the records expired

- **Found by** a model, testing 0.5.0.
- **How it showed.** Two days closed without a feed, and so had no rows. The ten days on top named the feed at first, and later gave the same short total with no warning.
- **Cause.** Empty windows were not saved, and the clock drops the absences that the cutoff has passed. A window that a deletion had emptied lost its feeds too.
- **Fix.** The first and last windows of each absence are saved, even if they are empty. A stacked window that has rows and overlaps the absence then always has a saved window that names it.
  Saving every such window was rejected, since an absence can span billions. So was keeping absences in the clock for good, which merges old ones and would name feeds that were not missing.
- **Cost.** At most two heads for each absence, each time that a roll-up saves new windows. What 0.5.0 left unsaved cannot be recovered.
- **Test.** test_a_stacked_window_names_a_feed_whose_absence_left_no_rows.

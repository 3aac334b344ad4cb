# After an accepted loss, a topic lost the rows of windows that had expired

- **Found by** a model, when `publications/test_lost_cursors.py` failed once.
- **How it showed.** The table's clock was lost with the publication's cursor. The topic then got a tombstone for a window that retention had taken long before. The webhook kept it.
- **Cause.** The sender finds such windows in the topic, and empties those that the view lacks, unless they lie before retention's cutoff. But the cutoff was lost too, and the sender could start before it was back.
  Only the clearing of windows outside the cursor allowed for that.
- **Fix.** A sender whose whole position was lost stores the time one retention ago, and neither path touches a window that starts earlier.
- **Cost.** A lost window that was past its retention stays at the destination.
- **Test.** `test_a_publication_goes_on_without_its_cursor_and_leaves_expired_windows_alone`.

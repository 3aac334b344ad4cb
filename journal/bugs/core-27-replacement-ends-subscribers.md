# Replacing a view by one with a longer window could end its subscribers

- **Found by** a model tester of the core, by reading; a test confirmed it.
- **How it showed.** Retention had already cut into the new query's open window. When that closed, connected subscribers got 72000.
- **Cause.** They went on from their cursors, which claim every later window.
- **Fix.** One that has lost no window of the old query starts behind the new one's that are cut. One that resumes from an older cursor is still refused,
  since nothing tells what it has missed.
- **Cost.** None.
- **Test.** Deliveries.ASubscriberOutlastsAReplacementWhoseFirstWindowIsCut, which was seen to fail first.

# A restatement in a window that retention had cut ended cursors

- **Found by** a model tester of the core
- **How it showed.** A subscriber that resumed from before the call got `72000`, though no window had changed and a connected one went on.
- **Cause.** Only a running subscription knew where retention had stood before a restatement. A resumed one took every cut window for one that it had missed.
- **Fix.** A restatement records the cutoff as of its issue. Carrying it in the cursor would not do, since a daily view's cursor is a day old.
- **Cost.** Stored layout 4. A restatement that an earlier release issued has no such record, and still ends those cursors.
- **Test.** `Deliveries.NorDoesItEndACursor`, which was seen to fail first.

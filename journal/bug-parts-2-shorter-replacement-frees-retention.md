# Replacing a long view by a short one can end its subscribers (open)

- **Found by** a model tester of the fixes to the cursors.
- **How it showed.** 11 of 16 subscribers of a daily view got 72000 when its windows became a second. 0.3.0 loses 13.
- **Cause.** Their cursors are at midnight, so they claim every short window since. The daily view had kept those records, and retention now takes them while
  they are read.
- **Fix.** Not tried. Either retention must wait for that history, or a subscriber must be owed only windows that close after the replacement.
- **Cost.** None.
- **Test.** Deliveries.ACursorOutlastsAShorterReplacementThatFreesRetention is expected to fail.

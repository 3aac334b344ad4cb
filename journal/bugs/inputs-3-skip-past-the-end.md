# Skipping more lines than there were passed for a load

**Found by** a model tester of the clients.

**How it showed.** The reply was 200, with nothing saved.

**Cause.** The end of the input ended the skipping.

**Fix.** It is an error, unless the input is empty.

**Cost.** None.

**Tests.** `Conventions.MoreLinesCannotBeSkippedThanThereAre`.

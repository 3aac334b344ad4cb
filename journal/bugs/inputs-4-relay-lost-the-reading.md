# A relayed late record lost how its load read it

**Found by** a model's review of the code.

**How it showed.** In a cluster large enough for relays, a late record of a load with `--epoch` had a time in its open column. After `ADD COLUMN`, a restatement could not tell the unit, and left the new column NULL.

**Cause.** A relay puts many loads' rows together, and passed on no conventions. Loads with some options went round the relays, but `--epoch`, and whether the input was CSV, were not among them.

**Fix.** The conventions go with the rows, and a relay puts together only rows that were read alike. No load goes round it.

**Cost.** A relay sends one message for each set of conventions. Its request has one more field.

**Test.** `FeedTest.ARelayPassesOnHowEachLoadReadsItsFields`.

# Two stray quotes still swallowed a row behind a quoted separator

**Found by** a model tester of the fixes.

**How it showed.** With `"Smith, J"` before the event time, the next record was gone. And under `--epoch`, an address of two lines stopped a load.

**Cause.** The guard split a line at every separator, and took any number for a time.

**Fix.** It respects quotes that close on their line. A time without a colon must be from 1980 to 2100.

**Cost.** None.

**Tests.** `RecordReader.StrayQuotesAreToldFromProperOnes`.

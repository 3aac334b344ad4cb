# Parquet stored an instant in a `date` column by UTC

- **Found by** a model tester that had not written the code.
- **How it showed.** Midnight of 1 February in Berlin became 31 January, though the load, the session and the table all said Berlin.
- **Cause.** The instant was printed in UTC, and the parsers of `date` and `timestamp` drop the offset.
- **Fix.** It is printed in the load's zone. With none stated, the load of a stream table stops, as it does for a local time.
- **Test.** `Parquet.AValueMeansWhatItsTextMeans` and `Parquet.AnInstantNeedsAZoneToBecomeADate`. The first had compared with CSV in UTC, and so had shared the mistake.

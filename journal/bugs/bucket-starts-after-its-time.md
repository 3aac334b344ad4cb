# A bucket in a zone could start after its time

- **Found by** a model that had not written the code, by comparing with other systems. No release had it.
- **How it showed.** On the night when Berlin's clocks go back, `time_bucket('15 minutes', ts, 'Europe/Berlin')` put the first pass of the repeated hour into the second's buckets, which doubled their sums. A start that the clocks skip could lie in the future too. TimescaleDB had the first fault until January 2026 (its pull request 9129).
- **Fix.** A bucket starts at the latest pass of its local start that is not after the time, and a skipped start is the moment of the change. A bucket of a day or more takes the first pass, or a day in the Azores would be two. TimescaleDB steps back by whole widths instead, which gives the same where the width divides an hour.
- **Tests.** `sql/streams/buckets.sql`.

# With no zone, the repeated hour passed as duplicates in other countries and in large files

**Found by** a model's review of the code, and repeated by a model tester of the clients.

**How it showed.** The nights of Santiago, Cairo, Havana and Beirut gave `duplicate`. Of 300,000 meters under `--on-error aside`, half did.

**Cause.** Only three nights a year were watched, and only a sample of over 200,000 keys.

**Fix.** The hours come from the zone files, for one zone of each rule since 2015. 1.8 million keys are watched exactly. Past that, a repeat in the sample stops
the load, since others would be missed.

**Cost.** True duplicates in a few more hours a year need `--zone UTC`. The keys take up to 18 MiB.

**Tests.** `LocalTimes.WithoutAZoneEveryCountrysNightIsWatched` and `LocalTimes.WithoutAZoneNoRepeatOfAHugeInputIsADuplicate`.

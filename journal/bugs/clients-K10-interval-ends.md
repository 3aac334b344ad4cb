# A file of interval ends stored a reading an hour late

**Found by** a model's review of the code, and repeated by a model tester of the clients.

**How it showed.** Such a file has 03:00 twice. The first was sent as the ordinary 03:00 before the second showed that this was wrong.

**Cause, fix and cost.** As in [the repeated line](clients-12-repeated-line-in-the-hour.md). The hour's end waits with the hour, so these files load whole.

**Tests.** Every test in `src/format/tests/repeated_hour_test.cpp` that goes through `exports()`.

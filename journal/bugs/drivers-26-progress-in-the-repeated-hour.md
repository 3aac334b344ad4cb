# Progress in the hour that comes twice took the later time

**Found by** a model tester of the clients and connectors.

**How it showed.** An October night was uploaded in order with `zone=Europe/Berlin`. `progress=2026-10-25 02:00` moved the watermark an hour too far, and the first pass was `late`.

**Cause.** The time was parsed as PostgreSQL parses it. `CALL seal` and `CALL restate` did the same.

**Fix.** Progress takes the earlier time, which its sender has surely reached, and for a skipped time the moment of the change. The two procedures cannot be undone, and refuse both kinds as `INSERT` does.

**Cost.** In the second pass, finals wait up to an hour unless the progress has its offset.

**Test.** `test_the_watermark_is_not_moved_to_the_later_of_two_times`, which failed before.

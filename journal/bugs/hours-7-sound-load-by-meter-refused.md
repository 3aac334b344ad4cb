# A sound load of the repeated hour was refused, in order of meter

- **Found by** a model, testing the fixes.
- **How it showed.** 10,000 meters had both passes, with loads drawn from ten values. In order of meter, the file got `22007` at steps of 30, 15 and 5 minutes. Under `on_error=aside`, the aside table got 200, 4 and 18 rows.
  In order of time all were saved, and 0.5.0 saves all in either order.
- **Cause.** A meter that repeats its values was excused only if another of its stretch showed a true second pass. In order of meter, `LocalTimes::observe` settles a stretch after each, so there is no other.
  `RepeatedHour::looks_copied` also compared only 8 bits of the last line in each quarter of the hour, so passes that differ could count as copies. This came with the fix of hours-5.
- **Fix.** That fix was undone before any release.
- **Test.** Two in `ingest/test_copied_passes.py`, seen to fail with it.

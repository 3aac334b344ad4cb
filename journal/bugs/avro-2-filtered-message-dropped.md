# An Avro message with a bad value was dropped without a trace

- **Found by** a model, testing the fixes.
- **How it showed.** A transform had `WHERE value->>'site' LIKE '%Ring%'`, and a site's street was "Ring Süd" in Latin-1. The offset was committed, and the message was neither saved nor set aside. 0.5.0 sets it aside.
- **Cause.** The transform does not name `street`, and its condition is false for both stand-ins. `read_around_bad_values` took the two empty results as proof that the value does not matter. This came with the fix of avro-1.
- **Fix.** That fix was undone before any release.
- **Test.** `test_a_bad_avro_value_within_a_filtered_object_is_not_dropped`, seen to fail with it.

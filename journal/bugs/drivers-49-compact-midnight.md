# A midnight without colons escaped the rules for the repeated hour

**Found by** a model tester of the clients and connectors.

**How it showed.** In the Azores, whose repeated hour starts at midnight, the second `20261025T000000` was a duplicate.

**Cause.** A midnight whose text had no colon was taken for a bare date.

**Fix.** The parser says whether a text has a time of day.

**Cost.** None.

**Test.** `test_a_repeated_midnight_without_colons_is_placed`, which failed before.

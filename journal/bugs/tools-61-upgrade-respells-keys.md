# The upgrade respells keys in finals of 0.3.0 (no fix)

- **Found by** a model tester of the operator's tools.
- **How it showed.** In 9 of 40 finals a key went from `1.500` to `1.5`. Intervals and `jsonb` values do the same. The groups and their numbers stay.
- **Cause.** The fix of [views-2](views-2-key-spelling.md). In 0.3.0 the spelling came from whichever other windows a node held, and changed with them.
- **Fix.** None is possible: that spelling was stored nowhere, and does not follow from the records. The changelog has the step.
- **Cost.** None.
- **Test.** `test_a_final_keeps_the_spelling_of_its_own_records` holds the new spelling.

# A plain view with `[[:^digit:]]` stopped after the upgrade

- **Found by** a model tester of the fixes, as a lead.
- **How it showed.** 0.3.0 took the pattern, and 0.4.0 gave `2201B`.
- **Cause.** The fix of sql-12 refused this form of RE2's, as PostgreSQL does. Plain views are bound from their text.
- **Fix.** It is accepted again, as RE2's other forms are. Of 50 odd patterns, seven more ran on 0.3.0 and are now refused. All are malformed, such as `^*a` and `[[:alpha]]`, and the changelog has the step.
- **Cost.** None.
- **Test.** `test_a_plain_view_may_have_a_negated_class_as_before`, which was seen to fail.

# After an upgrade, nested plain views were too complex

- **Found by** a model, testing the fixes.
- **How it showed.** Nine nested views of 0.5.0 that each named `t_aside` failed with `54001`, and eight took a second. So did a view of 170 KB that was read three times.
- **Cause.** The fix of guessed-1 bound each such view as of all three releases, and so the innermost of n views 3^n times.
- **Fix.** The search begins with the latest release, and goes on only if that does not fit and the view names a relation whose columns once differed.
- **Cost.** None for views of 0.5.0. An older one whose `*` has grown is bound two or three times.
- **Test.** test_nested_views_are_not_too_complex_after_an_upgrade.

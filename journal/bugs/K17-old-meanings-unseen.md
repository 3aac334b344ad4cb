# Nothing showed that a view had an earlier release's meanings

- **Found by** a model reviewing a release.
- **How it showed.** A view could differ from the same SQL ad hoc, and only the changelog said why. Running a roll-up's statement again succeeded, and changed
  nothing.
- **Cause.** A stored plan keeps its meanings, since its finals may not change.
- **Fix.** `old_meanings` in `millrace.views` names them. It errs on the side of naming one: every regular expression of an old view counts. `CREATE OR REPLACE`
  renews a view. A roll-up cannot be renewed, since its saved windows cannot be computed again, so there the statement warns and says what to do. Binding the
  stored text again and comparing plans was rejected: the creator's zone and date style are not stored beside it.
- **Cost.** `millrace.views` has one more column.
- **Test.** `OldMeanings.AreNamedForAPlanOfTheFirstFormat`, and the tests of `DefinitionTest` about older releases.

# A restore forgot that a roll-up's retention was in doubt

- **Found by** a model tester of the fix for [identity-2](identity-2-lost-retention-deletes.md).
- **How it showed.** A cluster was backed up after a loss of its catalog. The restored roll-up went by the stale retention, and deleted all 31 windows.
- **Cause.** A restore defines the table of saved windows anew, and carried only the retention over.
- **Fix.** It carries the doubt too, as it does with a table's options.
- **Cost.** None.
- **Test.** test_a_rollup_has_its_own_doubt_which_a_restore_keeps, which failed before.

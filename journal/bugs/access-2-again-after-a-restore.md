# A restored view passed for an administrator's again

- **Found by** a model, running the case of access-2 again. No release has it.
- **How it showed.** A restored user read a view whose owner, who still existed, had lost the right to its table.
- **Cause.** The fix for roles of the same name left existing users out of the restore's request. The catalog learns from just those which views they owned.
- **Fix.** The request names them again, and the audit log leaves them out.
- **Test.** `test_a_restored_view_passes_on_no_more_than_its_owner_has`, seen to fail without the fix.

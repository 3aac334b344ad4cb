# A large window whose records shared one time was never saved

- **Found by** a model tester of recovery.
- **How it showed.** On nodes of 256 MiB, a roll-up of 1,500,000 groups at one instant failed with `53200` at each try, so no record could expire.
- **Cause.** A window is computed in slices of its groups, but a partition's leader built the groups of all slices and then kept one. When those did not fit, only the
  time could be cut.
- **Fix.** The leader leaves out the records of other slices before it groups them.
- **Cost.** A hash for each record of such a scan.
- **Test.** test_a_large_window_of_one_instant_is_saved, which failed before.

# An erased key stayed in the cached panes after `VACUUM`

- **Found by** a model tester.
- **How it showed.** The key was in plain text in a file under `panes/` on all three nodes, while `millrace.erasures` said `purged`. A second `VACUUM` did not remove it.
- **Cause.** As in [stress-1](stress-1-erased-key-in-cut-window.md). Corrections made the replicas cache old panes. Those kept the key's expired records, and were written again after the purge.
- **Fix.** The round that purges also drops those panes. Without any `VACUUM`, followers drop them by themselves, and the cache is saved again once it has time before the cutoff.
- **Limit.** Between two `VACUUM`s, a file of the cache stays until half of it is out of use, as before.
- **Test.** `tests/erasure/test_cut_panes.py`, and `SealedPanes.DropThoseThatCountAnExpiredRecord`.

# Of two overlapping backups, `--keep` deleted the newer

- **Found by** a model, testing 0.5.0.
- **How it showed.** A slow backup ended after a later one, and removed it. The restore lacked 100 acknowledged records, and had an erased key.
- **Cause.** A backup drew its number when it ended.
- **Fix.** It reserves its name under `begun/` before it reads the cluster. See [the decision](../backups-as-one-moment.md).
- **Cost.** Four small requests to the store. A backup that is killed leaves a gap among the numbers.
- **Test.** test_of_two_backups_that_overlap_the_one_that_began_later_is_kept.

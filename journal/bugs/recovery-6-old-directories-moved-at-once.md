# Directories of 0.3.0 could all take new names at their first start

- **Found by** a model developer, as a cost of the fix for [recovery-3](recovery-3-whole-set-moved-at-once.md).
- **How it showed.** A directory with no recorded name joined under a new one while all the other replicas of its partition were down.
- **Cause.** The check needs the old name to find the directory's peers, and was skipped without it.
- **Fix.** Such a directory may be that of any node that holds a replica, so all of those but one must run.
- **Cost.** At that one start, a node cannot move while any other is down.
- **Test.** test_a_whole_set_of_replicas_cannot_move_at_once without the name, which failed before.

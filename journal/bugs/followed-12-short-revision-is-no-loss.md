# A revision seemed to lack a shard's groups (no bug)

- **Found by** a model tester that had not written the code.
- **How it showed.** After a merger was paused, an open window had 5 groups, and its next revision had 2.
- **Cause.** The tester's script took each revision for the whole window. A provisional revision has only the rows that changed, as the manual says. Around a pause, one shard's groups can change in a revision while the other's do not.
- **Check.** Two readers ran the script on the unchanged program, with each revision applied to a copy. In 66 pauses, none of 1,608 revisions lost a record. The second run had 25 short revisions.
- **A wrong guess.** Both first looked for a new merger that revises without its panes.

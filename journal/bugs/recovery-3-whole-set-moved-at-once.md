# Giving all three nodes of a set new addresses at once destroyed their records

- **Found by** a model developer, following a tester's lead.
- **How it showed.** Three of six nodes started on their directories under new names. If their group had once moved and been idle since, all three deleted their
  replicas. Otherwise they kept them, but `recover` could not resume the group, and the directories refused their old names.
- **Cause.** A node with a new name is a new node, which gives up the old one's replicas. Nothing checked that their groups could do without them.
- **Fix.** A directory starts under a new name only while every node that shares a group with it runs. Otherwise it refuses before it changes anything.
- **Cost.** A node cannot move while a peer is down, unless it starts empty. For a directory that 0.3.0 wrote, see [recovery-6](recovery-6-old-directories-moved-at-once.md).
- **Test.** test_a_whole_set_of_replicas_cannot_move_at_once, which failed before.

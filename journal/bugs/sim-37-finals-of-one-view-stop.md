# A new merger copied panes from two replicas for ever, and a view's finals stopped

- **Found by** the simulation, in seed 2410 on `a52d10f2`, where a message of copied panes holds 2 KB.
- **How it showed.** A minute after the faults, a subscriber of `v0` was final through 158 with the watermark at 241. The other views were up to date, and nothing was logged.
- **Cause.** A node with an empty disk was copying a set from the merger, in many messages, when it took over. That loop went on. The new merger also began to restore the set from the third replica, whose panes were much older. A copy counts only once it is whole, and each message discards the panes that have arrived of any other copy. So the two loops undid each other's work some 60,000 times, and the set never left `kRestoring`. With the real limit, both copies must be over 16 MiB.
- **Fix.** A follower's loop ends when its replica leads, so a set is copied from one replica at a time.
- **How it was found.** [The repaired file's bug](sim-32-finals-stop-at-a-repaired-file.md) was the first guess, and was wrong. Logging each layer's position, from the subscription down to the planner, showed the set's phase. Logging each copy then showed the two lists of ids taking turns.
- **Test.** `PaneCopies.AFollowerThatTakesOverAmidACopyGoesOnFromOneReplicaAtATime`. Without the fix the stale replica is asked 1,018 times in 40 s, and no final comes. On `a52d10f2` the seed passes with the fix.

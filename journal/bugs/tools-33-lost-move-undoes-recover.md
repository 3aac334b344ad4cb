# Nodes that `recover` never knew of took its groups back

- **Found by** a model tester of the operator's tools.
- **How it showed.** The surviving keeper had missed a move to three new nodes. When those returned, queries counted 301 of 600 records that were acknowledged since `recover`, and the next `recover` discarded the rest.
- **Cause.** Two of them were a majority of their own membership. Their leader's term was the higher, so it was the survivor that stopped as diverged.
- **Fix.** Each message names the last loss in its sender's log. A replica turns away a leader that lacks a loss which it has committed. That leader and its followers keep their
  records and stop. A floor would not do: it lets a node delete what lies behind it, and after a reboot their terms leap past it.
- **Cost.** Eight bytes in each message. Until they have reached the survivor, such nodes may still answer.
- **Test.** test_nodes_that_took_replicas_unknown_to_the_survivor_do_not_take_the_groups_back, which failed before, and Clauses.ALeaderThatKnowsNothingOfALossIsTurnedAwayWhateverItsTerm.

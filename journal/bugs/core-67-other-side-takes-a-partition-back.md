# Replicas that a recovery never knew of took a partition back, and nothing said so

- **Found by** the project's own test of that meeting, which failed about once in 130 runs.
- **How it showed.** After `recover --accept-loss` on a node that had missed a move, and the return of the three that had the replicas, a count gave 53 of the 60
  records saved since. `recover` found nothing wrong, and `status` showed only a move. The survivor's copy stayed on its disk.
- **Cause.** Two things had to meet.
  - The catalog moved the partition to just one of the three, a follower of their own leader. That one stopped, but told nobody, and carried each side's term to the other. So the two leaders deposed each other every 50 ms.
  - Then the catalog placed the partition on exactly those three. Their leader had the wanted voters, so it was asked for a floor. That lay past the survivor's log, which could stand no more.
- **Fix.** A replica that has stopped remembers the loss of the leader that found it, and turns away any leader that lacks it. That one then stops, with its followers. So does a leader that a survivor calls in a
  later term, which had left its followers to be found one by one. And a replica ignores a floor that lacks its last loss. A first thought, to have the catalog ask the leaving replicas before it lays a floor,
  would have missed a survivor that is down. A leader does not yield to a call from an earlier term: that could be a late message from a recovery that never committed.
- **Cost.** All of the other side's replicas stop at once, even if the survivor dies just then: see [apart-1](apart-1-recover-discards-every-copy.md). A floor from 0.3.0 names no loss, so a group that has had one takes no floor until the next is laid, which its former replicas ask for.
- **Test.** `AFollowerThatASurvivorHasStoppedTellsItsOldLeader`, `AndToOneOfALaterTermAndItStopsItsFollowers` and `Floors.OneThatLacksALossDoesNotSilenceItsSurvivor`, each seen to fail.
  The case "survivor removed" of `test_nodes_that_took_replicas_unknown_to_the_survivor_do_not_take_the_groups_back` is unchanged.

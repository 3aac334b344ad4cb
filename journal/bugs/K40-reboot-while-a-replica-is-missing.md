# After a reboot, a group waits for a missing replica

- **Found by** a model's review of the limits that the manual stated.
- **How it showed.** With one node down, another reboots with a sound disk. Writes and finals stop until the first is back, though two of three are up.
- **Cause.** A node without its witness does not count toward a majority until the group has recognised it, which takes all the voters.
- **Fix.** None is safe, for any protocol among the three. At time t, A stops hearing both B and C. Later B returns after a reboot, and C does not.

  | history | between those times | B's disk |
  |---|---|---|
  | 1 | C is dead, and B is rebooting | Sound, as it was at t |
  | 2 | A is cut off. B and C save a record, as a majority must be able to. Then C dies | Restored from an image of t, which is the one old disk that is promised to lose nothing |

  A has received the same messages in both, and B has the same bits. If they go on in the first, they lose the record in the second. These ways to tell them apart were worked through:

  | idea | why it fails |
  |---|---|
  | A never restarted and was the leader, so trust it | It was so in both. A lease lasts a second, and a reboot takes longer |
  | A and B strike C out while it is down, so that A is in every later quorum | Then B and C must refuse history 2, and wait for ever if A dies just as C returns. That moves the stall to a case with no reboot at all |
  | A mark of a clean stop, or a witness on another disk | An image of the machine includes it |
  | B and C record in the catalog that A is behind before they go on without it | On three nodes the catalog is the same three. On more, failover would wait for the catalog, which it is promised not to |

  Only a counter that no image includes would do, as in a TPM. `recover --accept-loss` is how an operator says that it is the first history.
- **Cost.** None.
- **Test.** Reboots.ASoundDiskCannotBeToldFromAnOldOneWhileAnotherReplicaIsMissing
  runs both histories. It finds the two survivors' disks equal byte for byte, and shows that going on loses a saved command in one and nothing in the other. The next test shows that waiting keeps it.
- **Since.** This holds for a crash. An orderly reboot [hands its witness over](../witness-outside.md).
- **Open in 0.5.1.** `test_writes_go_on_after_a_machine_crashes_while_another_node_is_down` is expected to fail.

# A witness outside the machine

## The problem

The witness proves that a disk is current, but it lives in the machine's memory. A machine that is rolled back with its memory passed for current, and a saved record was
[lost](bugs/K6-rolled-back-with-its-memory.md). A reboot lost the witness, so a group [waited](bugs/K40-reboot-while-a-replica-is-missing.md) if another replica was missing, and
[for 17 s](bugs/core-17-reboot-beside-a-slow-disk.md) beside a disk with syncs of 3.2 s. Both had been argued to be impossible to mend. The first argument assumed that a frozen machine must keep its vote, and the second that a node has no time to say goodbye.

## Rollbacks

Every envelope says how far its sender has come, and how far the sender knows the receiver to have come. **The receiver judges itself**, before it reads the messages.
Votes and acknowledgements are only ever answers, so a node learns that it has gone back before that peer can count it.

| sign | catches |
|---|---|
| The peer remembers a later frame | Writes that it heard of |
| It remembers another process at that frame | A node that has caught up with the count by starting again |
| It knows that the node's uptime must be over a second more, allowing 0.1% of drift | A rollback of which it heard nothing |
| VMClock's generation has changed | Every rollback, before any message leaves |

The node then takes a new lineage in place. A leader also drops the uncommitted entries of its own term, since it may have given others the same indexes.

| rejected | why |
|---|---|
| The peer judges | It cannot tell a slow clock from a slow message without a round trip after each silence, during which it must drop messages. A delay only makes the receiver's own clock later, so judging oneself has no false alarms |
| Count starts and writes | Two starts overtake one |
| The steady clock | chrony slews it by up to 8%, which would hide five minutes in an hour. The raw clock is not adjusted |
| Halt, and start without a witness | Every suspended machine would cost a restart |

**What stays invisible.** Take one history in which B is merely cut off from time t, and another in which B saves a record with A and is then rolled back to t, with its clock advanced.
C has heard nothing since t, or has lost its memory. B and C have the same bits in both, and must elect in the first. Only a counter outside the machine tells them apart.
Without VMClock a rolled-back leader can also send new entries in the moment before it hears any peer. A peer that had heard it later drops those, and one that had not cannot.

## Orderly reboots

The node closes its log, erases its witness, and deposits it with one peer. The peer binds it to the first later process that it hears. That process starts under a new lineage as ever,
holds its messages until its peers have spoken or for 250 ms, and goes back to the old lineage if the deposit matches the log that it found. A deposit that comes later is taken too, until the new lineage is being named.

| rejected | why |
|---|---|
| Keep a copy at home, or with two peers | The node could use one copy, save records, be restored, and use the other. So after a request whose outcome is unknown, no other peer is asked |
| Hand over at every `SIGTERM` | A plain restart would then depend on that one peer. So it is done only if the machine stops |
| Also hand over at a `SIGTERM` while a peer is missing, in case a reboot follows | Built first. It made a stop worse than a kill, in the three cases below |
| Fetch the deposit before starting | Two nodes that restart beside a dead third would wait for each other, or give up |

Each of these left a cluster of three waiting for `recover`, though no machine had rebooted and 0.4.0 went on:

- The nodes are stopped one by one, and the last never returns with the witness that it kept.
- One node is dead, and the other two are stopped at once. One exits before it answers the other, which must then take its witness for gone.
- One node is dead, and another restarts twice while its keeper is down. Only its first process could have taken the deposit.

A machine that shuts down loses its witness anyway, so there a failed handover costs nothing.

**What stays impossible.** After a crash nothing was deposited, and [the two histories](bugs/K40-reboot-while-a-replica-is-missing.md) remain alike.

## Cost

65 bytes in each envelope, and a copy of the notes to shared memory each second.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Orderly reboots

A node that gets `SIGUSR1` and then `SIGTERM` moves its witness to exactly one peer. The Debian
package's unit sends both when the machine shuts down. The peer hands the witness back once, to the node's next process, which then keeps its lineage.
If that peer is down or has rebooted, the start counts as a reboot without a witness. Any other stop leaves the witness where it is.

### Rolled-back machines

A virtual machine that is rolled back with its memory takes its witness along. So each node remembers its peers' last writes, starts and uptimes, and tells them
with every message. A node that is behind any of those, or whose clock has lost over a second, draws a new lineage without restarting. So does one whose hypervisor
reports the rollback through `/dev/vmclock0`, if the node may read that. `log_rollbacks_suspected_total` counts both. A machine that was only suspended can look the same, and costs as much as a reboot.

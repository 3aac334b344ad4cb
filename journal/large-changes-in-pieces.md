# The catalog logs a large change in pieces

## The problem

A reference table is one change of the catalog, and was one entry of its log. Entries share the urgent lane with heartbeats, and a peer that is silent for a second is lost. So on slow links a large table deposed its own leader.

## Options

| | |
|---|---|
| Count arriving bytes as a sign of life | It changes all three detectors of silence, and the simulation has no bandwidth to test them with. Other groups' entries would still wait behind the large one |
| Send large entries on the ordinary lane | Heartbeats would overtake the entry. The follower would refuse them, and the leader would send the entry again |
| **Log the change in pieces of 512 KiB, one after the other** | Only the catalog's replica changes. Each piece costs a sync |

The pieces belong to the leader, not to the request, since a request ends with its link. A proposal stays pending until its last piece is applied or it is abandoned, so a read still cannot show that a change in doubt was not made and then see it made.
The rows travel up to four times in a row, so the statement also waits half a second longer for each MiB.

## Figures

Three nodes shared four cores of a busy machine, with each connection paced by `tests/harness/slow_line.c`. One `INSERT` of 26 MB went through each node in turn, beside small writes of records.

| links | | outcome | elections | longest write |
|---|---|---|---|---|
| 100 Mbit/s | one entry | `57P03` after 9.1, 9.4 and 9.1 s | 12, 6, 6 | 1.4, 3.0, 2.0 s |
| 100 Mbit/s | pieces | saved in 2.8, 8.2 and 8.0 s | 0, 0, 0 | 2.3, 3.5, 3.8 s |
| 8 Gbit/s | pieces | saved in 0.4, 0.6 and 0.5 s | 0, 0, 0 | 0.4, 0.0, 0.0 s |

With five nodes at 100 Mbit/s, all four tries were saved without an election, though a peer was briefly lost three times. At 20 Mbit/s, 5 MB were saved four times of four, with one election.

## Fetching, and not sending

In 0.5.0 the longest write got worse, because the change now reached the stage at which it was announced. It went whole on the ordinary lane, and again in the answer to any node that asked meanwhile.

| option | verdict |
|---|---|
| A third lane, behind the ordinary one | It changes every link's frames. Small announcements would overtake the large one, and each node would then be sent it twice |
| **The sender gives notice, and the receiver fetches one piece at a time** | Chosen. At most one piece is ever ahead of a write, and a keeper stops as soon as its log has the change |

Pieces, also those of the log, begin at 16 KiB and double while one takes under 250 ms. So even at 1 Mbit/s none takes longer than a second. That left too little margin, so arriving bytes [now count as a sign of life](bugs/core-62-large-entry-on-a-slow-link.md#peers-that-were-still-lost) too.

At first each change began at 16 KiB again, and so took several syncs that it shared with no other. Sixty updates of a table of 5,000 rows, from twelve sessions and with syncs of 5 ms, took 21 s, against 1.5 s in 0.5.0.
Keeping the size from one change to the next gave 8 s. So the leader keeps it for 10 s, or until a piece takes a second, and also logs a change whole if it fits one piece.

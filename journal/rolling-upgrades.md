# A program writes the active layout, not its own

**Problem.** Every upgrade stopped all nodes, and had no way back. Stored structs could be read in old layouts but were always written in the newest, and messages named none.

## Where the layout is kept

No option was timed. The chosen one adds two bytes to a message.

| option | verdict |
|---|---|
| Agree on it in each link's greeting | Finalizing would have to break all links, and a node that forwards a call does not know its type |
| Mark every encoded value | Pane sets are named by a hash of their bytes, so finalizing would rename them all. Many values also begin with a user's number, which could look like a mark |
| Write each value in the oldest layout that can express it | It needs no shared state, but encodes twice, and a new field that a leader sets by itself would close the way back unasked |
| Pass the layout to each `to_stored()` | Workers and decoders have no node at hand |
| **One number for the process. Stored values and messages name theirs, and all other bytes stay in layout 6** | Chosen. A simulation's nodes share the number, so only real processes test an upgrade |

The catalog reaches nodes at different times. A follower that had not heard of the finalizing would take a header in the new layout and store it in the old, without its new fields. So reading a newer layout from a peer or from disk activates it.
That is why a restore of a newer backup must be refused before any node reads it, and why a client's message activates nothing.

## Time zones

A new build nearly always has new rules for some zone. With one digest for all zones, every view with a zone would have stood still for the whole upgrade, and the catalog would have been converted back and forth with its leadership.

| option | verdict |
|---|---|
| Keep the zones' files in the catalog, and activate them with the layout | It is complete, but compiled views, sessions and parsers all hold loaded zones, which would have to change at one moment |
| **A pane set names the digests of just its zones, and the catalog is converted once all nodes agree** | Chosen. Only a table with a view in a zone that really changed waits |

## The test's next release

A second build would add a tenth to CI. The test instead raises the number in the program's file. The old program refuses whatever is marked with it, so any early use shows. That has no new field; a unit test covers those.

# An edit has an identity

## The problem

An edit replaces a record only if that is stored as it was read. Sent again after a lost answer, it finds other values either way, so the statement had to stop with `40003`. One kill in three to five did that.

## Options

| option | result |
|---|---|
| Take a record that has the new values for done | Two sessions that both add 1 write the same values, and one increment is lost |
| Stamp each record with its last edit | A column in every file, for a rare event |
| Remember the last N edits | A busy partition forgets within the second of an election, or its header is large all the time |
| **Remember the last write of each lane** | Chosen. A node uses its lanes again, so their number is that of its writes under way at once |

The header has a bitmap of the rows that took effect, since one request can be spread over several entries, and some of its rows be stale. A lane takes 21 to 540 bytes, and about 30 if all its rows took effect.
The inserts of `ON CONFLICT` have the same doubt, and the same remedy.

Forgetting must not look like never having known. A leader drops a lane after 6 minutes by its own steady clock, and a sender trusts an answer for 3. Past 32 KiB the oldest go sooner, and the header says so. Repeats then stay unanswered, as before.
Until layout 7 is active, nothing has an identity.

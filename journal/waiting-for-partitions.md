# What counts against a caller's patience

## The problem

Each caller started its own timer, and each reader watched for a hung disk by itself.

| fault | effect |
|---|---|
| Two partitions of ten had no majority, and 64 clients counted the table through one node | Each query held one of 16 turns for its 6 s. A lookup in a sound partition took 23 s |
| A sound table was joined on its key with one that lacked a majority | The leader gave up after 6 s and was asked three times more. The error came after 24 s, and named the sound table |
| A disk hung while its node had nothing to log | The node went on leading, and scans waited for the whole hang |
| A disk hung during a reader's own pull | The read waited for 30 s. Ending the pull would have failed the read, whose 4 s of patience had passed |

## The decision

- The router notes since when every attempt at a partition has failed. A query's time in the queue counts against its patience as far as it overlaps that. It still asks each replica before it gives up.
- A coordinator whose leader has failed a join after its full patience asks the other table's partition itself.
- The disk tracks its oldest unfinished read. After 2 s the node hands its groups over, as it did for a write of the log.
- Readers' pulls end then too, and `scatter` gives the caller its patience anew, once.

| rejected | why |
|---|---|
| Fail every caller at once after 6 s, until a background probe succeeds | A query that comes just as the nodes return would fail, where waiting a moment succeeds. Callers that ask again at once would spin |
| Count all time in the queue | A merely busy node would fail its queries at every failover |
| Give up the turn while waiting | A thousand queries could start at once, and turns bound memory |
| Pass a leader's error on at once | That fails the joins of a leader that is only half cut off |
| Track every write too | A component's sync can take seconds on a sound disk, and no reader waits for it |
| Exit when the disk hangs, as CockroachDB does after 20 s | One hiccup of shared storage would stop every node |

# A first final waits only for its own set

## The problem

Plain use stopped finals for half a minute or more, on nodes that had processors to spare. Each time a final waited for other sets' work. These are single runs of three nodes on four cores of a busy host:

| the slowest final | before | after |
|---|--:|--:|
| A backdated price beside 60 new hourly views | 49.5 s | 0.0 s |
| The same beside 30 analysts | 40.0 s | 0.6 s |
| A count beside twenty alarms over four million meters | 29.1 s | 0.1 s |
| A view without panes, while another's dimension has no majority | 12.0 s | 0.0 s |

The changes below were measured together, but each of these cases meets only one or two of them.

## Rereads and resumed sets

A lane of their own would have mended only the first row, since the second waits on the leaders. Running them as finals would have let an hour's reread take the workers from every other seal, with no limit on their number and no shared scan.
So such a pull is *overdue*. It passes the gate of backlogs, takes one of two turns, and runs on the urgent workers behind other finals. Rereads of up to a minute have their own lane, gate and turns. The same price makes ten minutes of an hourly view stale, and ten seconds of a short one.

It costs revisions and new views some of the processors while it lasts.

## When a lane is free

A lane used to wait until all its sets had merged, published and copied. Now it is free once the answer is absorbed, and a set sits out the next rounds until its own edit is applied.

Letting each set go the moment that it is done would split one round into hundreds on a merger that is short of time. Sets that ask for a slice apart also have it scanned twice. So a finished set waits for the rest of its round, for at most 1 s, or 5 s after a slice. We reasoned this out, and did not measure the alternative.
The lanes of long readings, and of refreshes, still wait for all their sets. No other set's final waits for those lanes, and a set that left would have an hour scanned by itself.

## Large sets

A leader called a set large at 500,000 cells in a scan, the planner at 1,048,576 in an answer, and the merger at a million groups. `Tuning::is_large` now decides all three, at a million. Either of the last two moves a set's seals and revisions to the large lanes. Its slices move only if its answers are large, since they would otherwise be scanned twice for nothing.

A large set's finals used to be merged in the background, where they share a quarter of a busy processor with every query. The options were:

| | |
|---|---|
| The urgent workers | Two such jobs would stop writes and all other finals on a node with two threads |
| One turn on those workers | Several large sets would use one core, even on an idle node |
| The threads of overdue merges | They are as many as the workers, at the usual niceness, and mostly idle. We chose these |

Their time is therefore counted under `work="merge"` in `cpu_micros_total`, and no longer under `scan`.

## The tests of slow machines

`SlowMachine` accepted finals 45 s late at a quarter of the speed. That node is busy all the time, and by the prices it has about 143 s of work in 120 s. So no order of work can help, and those simulated nodes have no balancer. At a third of the speed it is nearly as busy, and a final took 5.4 s, because a simulated scan of 3 s cannot be interrupted.
The tests now demand 5 s of a node at half the speed, and of the others once they have lost their roles. One that keeps them for two minutes must still add no scans, and be no further behind than the old limit. Finals must be on time 30 s after it has gone.
For half an hour the test had no such limit, and that hid a regression. Once sets went through named cuts, one that was behind took a round for every 5 s, and each round waited for the slow node's scans. It was 75 s behind, where it had been 25 s.
A set whose shards need not agree now goes straight to its target, and eight seeds are 15 to 40 s behind. One that must agree still takes every step for the first minute. The test does not time those.

We first allowed 20 s, which two of twelve other seeds missed. In the one that we traced, the new merger was also an heir, and scanned its partition's backlog for 24 s. Each of its seals waited for several of those scans.

`UnevenLeaders` accepted 30 s after a merger's death, and the worst was 18 s. We expected slices that were read again, but a leader that gains a partition already scans only that one. The successor's own workers stand still for 16 s in that test, so the limit is now those 16 s and 5 more.

# Crowds of subscribers on the event loop

**Problem.** Beside 10,000 subscribers, acknowledgements should take 50 ms and finals 0.25 s at p99. Subscribers were thought to go [a few dozen to a turn](thousands-of-views.md#the-event-loop). They did not.

A preloaded library counted the nodes' writes to clients, and their processor time, between two calls of `epoll_wait`. The load was `grid` with 6M meters and 4,500 subscribers, on three nodes for 70 s.
These are single runs on four cores of a busy host. Each row has the changes above it too.

| | most writes between two polls | most bytes | most time in writes, ms | stretches with over 20 ms of them |
|---|--:|--:|--:|--:|
| Before | 4,601 | 93 MB | 74 | 74 |
| Writes are paced too, by their bytes | 2,662 | 99 MB | 99 | 52 |
| A turn's allowance has a ceiling | 2,560 | 82 MB | 95 | 97 |
| The loop asks Asio for one turn at a time | 561 | 19 MB | 13 | 0 |

There were three causes, and mending the first two showed nothing while the third remained. The third was not measured alone.

1. Subscribers were paced before their result was rendered. All that shared a rendering then wrote at once.
2. A turn's allowance grew with the length of the last, which subscribers themselves had made long.
3. Every event that came while callbacks were waiting posted a further turn, and each of those posted another. So a busy loop polled its sockets ever more seldom, whatever kept it busy.

Two wrong guesses came before the third: that a timer of no delay fired again within its own round, and that subscribers bunched up while confirming their rights.

| option | verdict |
|---|---|
| **A budget for each turn** | Chosen. It serves HTTP, SQL and the library alike, and the simulation runs it |
| Fewer writes | A subscriber gets about 1.3 a second, and half of those are the progress that is promised. Not built |
| Writes on other threads | It would take 17 to 20 µs a write off the loop, or about 4% of it for 1,500 subscribers. Sockets and TLS would need locks. Not built |

The time in writes rose from 7.9 to 9.5 s over these runs, and the loops' from 1,700 to 1,990 ns a record. The host's noise is as large, so pacing may or may not have that price.

**The aim itself was not checked.** The load and its 4,500 readers shared the nodes' cores, and acknowledgements took seconds in every run.
The rest of a write that did not fit its socket is still made without pacing.

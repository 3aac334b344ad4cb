# The runtime and its simulation

## Two pools of workers

Scans and merges should give way to everything else, also within a step. Linux lets an unprivileged thread lower its
priority but not take it back, so they have threads of their own at niceness 5. As a result they can never occupy the
workers that flushes and panes need. Within a pool every fourth job is taken by age, so steady scans cannot starve merges.

## The witness is named by address

Naming it after the data directory looks natural, and is unsafe. Run a node in directory A, copy A to B, run it in B,
and go back to A: the old disk then meets the equally old witness of its path, and passes for current. An address has
one witness on a machine, whichever directory it uses. A machine that the node has left keeps an old one, which
[lineages](lineages.md) make harmless.

## Silence is counted in ticks

A node that was paused wakes to find that it has heard nothing for seconds. Measured by the clock, every peer would
be suspect and every call would fail, with the answers waiting in its sockets. So silence is five of the node's own
ticks in a row.

## A crash in the simulation

The code under test cannot be stopped in the middle of a function, yet power must fail between any two writes. So at
the moment of the crash the machine takes a copy of its disk and drops or tears what was not synced in that. The dying
process keeps the original, runs to the end of its turn on a disk that still makes sense, and is then destroyed. No
product code knows about crashes.

## Posted callbacks run back to back

Asio polls for I/O between generations of posted handlers, and every wake-up of a coroutine is one. Draining them in a
queue of our own, for up to 200 µs, took `epoll_wait` calls from 3.0 to 2.5 per `sendmsg` (one run each of `bench grid
--meters 5000000 --seconds 20`). The machine was too busy to show a difference in CPU time.

## The allocator

The same run, counting page faults over all six nodes:

| jemalloc | faults | largest node |
|---|---|---|
| Default settings | 401,636 | 302 MB |
| Huge pages, two arenas, freed pages kept 5 s | 38,013 | 301 MB |
| The same, kept 20 s | 19,818 | 327 MB |

At the full rate the faults went on. The first guess was that 20 s is too short for a slice's memory to be used again,
so freed pages are now kept for 120 s, and given back when the process reaches 85% of `--memory`. The real cause was
that jemalloc's first arena ignores `oversize_threshold`, and purges every freed run of 8 MiB at once whatever the delay.
The program now sets that arena's threshold as it starts.

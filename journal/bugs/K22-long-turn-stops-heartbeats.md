# A long turn of the loop stopped heartbeats, and leaders changed without a fault

- **Found by** benchmark runs on hosts that stalled or were slow to give out memory.
- **How it showed.** 19 to 311 elections in five of some thirty runs.
- **Cause.** Heartbeats came from a timer, and were written at the end of a turn. A turn runs every callback that is ready, so on a slow host it lasted over a second.
- **Fix.** The loop looks at the time between callbacks, and a node whose tick is overdue sends and writes its heartbeats there. Each group still gives up a leader that says nothing of its own for 3.5 s.
  Heartbeats from another thread were rejected: links belong to the loop, and a loop that hangs must lose its groups. So a host, or a single callback, that stands still for a second is still
  taken for paused, as it must be for failover to take a second.
- **Cost.** A reading of the clock for each callback. The runs on those hosts were not made again.
- **Test.** LongTurns.HeartbeatsGoOnBetweenTheirCallbacks, on real loops, which failed without the fix.

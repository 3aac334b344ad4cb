# 0.5.0 on separate machines

## The questions

Eighty nodes run on one host, but they share 32 cores, one disk and one memory bus there. That leaves four questions.

1. Do 80 machines of two cores carry a telemetry host: `mixed --hot-keys`, 200M meters, 12M records a second, 6,000 views and 10,000 subscribers,
   with every final within 5 s, through the loss of a machine and of a zone? The load alone needs more than one host's cores.
2. What does the utility's load cost on those machines, beside 0.4.0?
3. Does work leave a machine that has a quarter of its speed, and does the peak survive it? On one host the disk sets the peak first.
4. How long does a failover take at 60% of their peak, and do finals still fall minutes behind far past it, as they did before writes were paced?

The first two and the last need 80 machines, because the targets and the old failures are of that size. The third needs about a dozen.

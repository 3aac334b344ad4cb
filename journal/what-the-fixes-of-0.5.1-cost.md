# What the fixes of 0.5.1 cost

8bcfc514 and 09a60f34 ran in turn on an idle machine of 32 cores, with `--seconds 15 --seed 1 --sample-every 8 --node-arg=--memory=16GiB`.
The time limit was set too low. It ended each `grid` run before its check, and the data that one left behind kept 0.5.0 from starting again. So 0.5.0 has one run, and the fixes three. None of those fixes was timed by itself.

| figure | 0.5.0 | with the fixes |
|---|---|---|
| `bench grid`: cores while 1.45M records a second arrive, over each 5 s | 0.62 to 0.69 | 0.63 to 0.73 |
| `bench hub --meters 3000000`: server CPU-seconds | 37 | 54 to 56 |
| The same: statements, p99 | 92 ms | 180 to 215 ms |
| The same: acknowledgements, p99 | 64 ms | 64 to 65 ms |

Plain ingest costs about the same. The hub, whose checks all passed, costs half as much again, and the cause has not been profiled.
The likeliest are that views now share panes only if they join the same dimensions, and that an erasure waits for a restatement and reads invalid rows.

## Two later fixes by themselves, and the hub again

Each pair of commits below was built with `./dev build` and ran in turn, three times each, on a fresh 32-core AMD EPYC virtual machine that ran nothing else. Its host had other tenants.
There was no warm-up, and each run had six nodes and an empty `--data` folder.

```sh
millrace bench grid --seconds 15 --seed 1 --sample-every 8 --node-arg=--memory=16GiB --json
millrace bench hub --meters 3000000 --seconds 15 --seed 1 --sample-every 8 --node-arg=--memory=16GiB --json
```

All 18 runs passed their check, of 170 to 173 windows each. The figures are medians, with ranges.

| load | commit | server CPU-seconds | acknowledgements, p99, ms | statements, p99, ms |
|---|---|---|---|---|
| `grid` | d7603fb5, before the fix for views that fall behind | 13.9 (13.0 to 17.6) | 42.4 (42.3 to 52.5) | |
| | eb556238, that fix | 13.1 (12.7 to 13.3) | 43.3 (42.0 to 45.0) | |
| `hub` | 8c85faff, before shards agreed on moved records | 56.0 (51.7 to 62.5) | 65.0 (63.8 to 65.7) | 211 (193 to 215) |
| | 98a591f8, that fix | 58.7 (53.1 to 59.8) | 64.6 (63.1 to 65.0) | 203 (203 to 210) |
| `hub` | 8bcfc514, which is 0.5.0 | 38.6 (34.6 to 41.2) | 63.7 (62.8 to 65.5) | 99 (97 to 99) |
| | e5b7e7d9, with all fixes until then | 56.1 (54.8 to 56.2) | 64.4 (63.7 to 64.8) | 206 (201 to 207) |

Neither fix has a cost that these runs can show, since each of its medians lies within its parent's range. The ranges are wide enough to hide about a tenth of the CPU.
The 17.6 was the first run on its machine. The two dearer runs of 8c85faff waited 17 and 20 s in all for the host's CPUs, and those of 98a591f8 waited 3 to 11 s.

All fixes together make the hub cost 1.45 times the CPU of 0.5.0, and its statements take twice as long at p99. Until the load ends, the CPU is 1.7 times as much: 40.8 s (40.5 to 41.1) against 23.7 (21.0 to 25.4).
09a60f34 cost about the same already, so the rise came before both of these fixes. It has still not been profiled, but the nodes' counters put most of it in four kinds of work:

| server CPU, µs a record | 0.5.0 | e5b7e7d9 |
|---|---|---|
| `revision` | 0.45 (0.31 to 0.80) | 3.33 (3.28 to 3.33) |
| `loop` | 7.98 (7.23 to 8.73) | 10.19 (10.11 to 10.23) |
| `pane` | 1.89 (1.73 to 2.34) | 3.42 (3.36 to 3.46) |
| `scan` | 1.26 (1.13 to 1.43) | 2.51 (2.47 to 2.51) |

Finals were checked but not timed, because the first that can be timed comes 40 s into a run. No restatement was timed either.
Nothing in the `grid` runs was meant to put views behind, so they show what that fix costs under a plain load, and not what it gains.

## One state of the dimensions for each final

8c551e5d [pulls panes again](shards-that-agree.md#panes-that-agree) if a dimension changed between two pulls. It and its parent ran in turn, three times each, by the method above, but for long enough to time finals.

```sh
millrace bench hub --meters 3000000 --seconds 65 --seed 1 --sample-every 8 --node-arg=--memory=16GiB --json
```

Each of the six runs timed 1,575 finals and checked 469 windows, and none was wrong. The figures are medians, with ranges.

| figure | bfdc18d0, its parent | 8c551e5d |
|---|---|---|
| Finals from the watermark, median, ms | 141 (140 to 146) | 152 (139 to 158) |
| The same, p99 | 161 (155 to 162) | 191 (160 to 202) |
| Finals from the window's end plus lateness, p99, ms | 1,431 (1,429 to 1,433) | 1,606 (1,416 to 1,854) |
| A late reading reaches a subscriber of changes, p99, ms | 1,087 (1,051 to 1,110) | 1,086 (1,059 to 1,194) |
| Statements, p99, ms | 224 (216 to 226) | 215 (205 to 221) |
| Acknowledgements, p99, ms | 66.5 (63.4 to 66.9) | 63.0 (62.4 to 63.5) |
| Server CPU-seconds | 209 (193 to 215) | 211 (207 to 221) |
| Bytes sent for a record | 420 (420 to 422) | 426 (424 to 428) |

The fix probably delays finals by about 30 ms at p99. Two of its runs were above the parent's range and one was within it, so three runs do not settle the size. Its worst final came 205 ms after the watermark, where the limit is 5 s.
In those two runs the p99 from the window's end was 0.2 and 0.4 s longer. That is far more than the delay from the watermark, and its cause was not looked for.
The nodes send about 1% more, and the median CPU lies within the parent's range. The fix's runs waited 4 to 7 s in all for the host's CPUs, and the parent's 1 to 6 s.

The 60 s runs of `grid` and `mixed --hot-keys` were [repeated for the release](cost-of-0-5-1.md).

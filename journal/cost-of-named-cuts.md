# What named cuts and the other fixes of late finals cost

Three runs of each commit alternated on an idle 32-core AMD EPYC virtual machine, with six nodes and 30M meters. The loads were `bench grid --seconds 60 --seed 1` and `bench hub --seconds 65 --history-seconds 120 --seed 7`, each with `--sample-every 40 --check-views 4 --node-arg=--memory=14GiB`. Every run was right. The figures are medians, with ranges.

| | 872ca93f | 80fdd8c7 |
|---|---|---|
| `hub`, records per CPU-second | 316k (266k to 382k) | 337k (296k to 340k) |
| Its acknowledgements, p99 | 77 ms (71 to 1,748) | 65 ms (62 to 74) |
| Its finals, p99 | 366 ms (355 to 395) | 301 ms (257 to 361) |
| Its scans of each record | 1.43 (1.34 to 1.45) | 1.47 (1.28 to 3.48) |
| `grid`, records per CPU-second | 1.31M (1.14M to 1.33M) | 1.23M (1.23M to 1.31M) |
| Its finals, p99 | 127 ms (123 to 129) | 100 ms (98 to 101) |

Both costs lie within the older commit's range, so neither a gain nor a loss is shown, and the aims of 410k and 1.64M are not met. The first run of 872ca93f waited 202 s for its host's processors, and was the only one with merged history.
`grid`'s finals are a fifth quicker, probably because [an awaited seal begins a beat at once](what-wakes-a-loop.md). One run of the newer commit scanned each record 3.5 times, for a cause that was not traced.

[The workers' profile](what-the-workers-cost.md) and [the loops' counts](what-wakes-a-loop.md) say what stands in the way.

# What the fixes of 0.5.1 cost

8bcfc514 and 09a60f34 ran in turn on an idle machine of 32 cores, with `--seconds 15 --seed 1 --sample-every 8 --node-arg=--memory=16GiB`.
The time limit was set too low. It ended each `grid` run before its check, and the data that one left behind kept 0.5.0 from starting again. So 0.5.0 has one run, and the fixes three. No fix was timed by itself.

| figure | 0.5.0 | with the fixes |
|---|---|---|
| `bench grid`: cores while 1.45M records a second arrive, over each 5 s | 0.62 to 0.69 | 0.63 to 0.73 |
| `bench hub --meters 3000000`: server CPU-seconds | 37 | 54 to 56 |
| The same: statements, p99 | 92 ms | 180 to 215 ms |
| The same: acknowledgements, p99 | 64 ms | 64 to 65 ms |

Plain ingest costs about the same. The hub, whose checks all passed, costs half as much again, and the cause has not been profiled.
The likeliest are that views now share panes only if they join the same dimensions, and that an erasure waits for a restatement and reads invalid rows.

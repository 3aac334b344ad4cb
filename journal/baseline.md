# The baseline

Later speed is measured against commit `932847007a6895d6c118d611c5595ee9b38927d7`, tagged `baseline`.

It ran the whole `grid` utility (30M meters, 1.5M records/s, 600 views, 400 subscribers) for ten minutes on six
three-core virtual machines with TLS between them, loaded from two more. The node that led the catalog and the table
clock was killed with `kill -9` after 165 s and restarted 30 s later. One run:

| figure | value |
|---|---|
| Records saved, and found in the table | 898,291,869 |
| Windows checked (one in two), and wrong | 15,694 and 0 |
| Records per server CPU-second | 423,000 |
| ns per record | loop 1,453; panes 498; log 156; flushes 152; scans 41; merges 31; searches 19 |
| Acknowledgements | median 36 ms; p99 of 0.2 to 1.2 s whenever a new slice opened |
| Finals after the watermark | median 0.3 s |
| After the kill | no acknowledgement for 6 s; finals up to 20 s after the watermark |
| Bytes per record, before the last merges | 12.2 |
| Peak memory of a node | 4.3 GB |

So it was right, and missed the speed and failover targets by a wide margin. The design's estimate of 170 ns a record
came from bare loops over warm arrays. What it left out is the subject of [the write path](write-path.md).

## Against the first release

Commit `b1554f8` and the baseline, timed alternately on an idle 32-core machine with `millrace bench grid --seconds 80`:

| | baseline | `b1554f8` |
|---|---|---|
| Records per CPU-second | 530k, 638k, 587k | 810k, 830k, 783k |
| Acknowledgement p99, ms | 636, 100, 109 | 44, 42, 52 |
| Loop, ns a record | 873 to 1,057 | 657 to 712 |
| Windows | 358 to 501 | 203 to 214 |
| Log | 110 to 123 | 40 to 45 |
| Scans | 26 to 28 | 136 to 139 |
| Largest node, GB | 2.4 | 1.8 |

That is 1.38 times between the medians, and little more than half of the 1.5M aimed at. Scans got five times dearer, probably
because the analyst reads recent rows and slices are now packed; that was not isolated.

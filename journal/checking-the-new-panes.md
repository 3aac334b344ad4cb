# Checking slices and deltas from outside

[Leaders without panes](leaders-without-panes.md) replaced the way every final is computed. The simulation had been tuned beside that code, so somebody who wrote none of it checked real nodes with a model of their own.

## The check

Three clients each own some meters, groups and dimension rows, so each knows exactly what a view must say of them, while the others' changes race with its reads. They insert, correct, update, delete and erase, and change a colocated and a small dimension. Most times lie between the seal and the read mark, and 40% are on an edge or a millisecond from one. Corrections aim at extremes.

Seven views cover sums, extremes, `first` and `last`, `DISTINCT`, a percentile, both joins and `closed => 'right'`. Each is followed with `emit=all` and `emit=changes`. Meanwhile the lateness changes between zero and an hour, and the watermark is held, sealed by hand or left idle. Nodes are killed, paused, cut off, wiped and added. Three runs began on 0.5.1, went back and forth, and were finalized under load.

Every read must equal the model. A final must equal it at some moment between the watermark's passing and its arrival. After a rest, provisional rows and restated windows must equal it too.

## What it found

No final and no read was wrong, in 13 runs of up to two minutes. Between releases there are no revisions, as planned. Neither was any of 23,000 windows wrong that 18 views, twelve of them joined, read through the shared queue on nodes of 256 MiB, amid changing dimensions and failing leaders.

The bugs came from timing provisional rows, from reading the code and from failing tests:

- [An erased key stayed for 7 s](bugs/revisions-2-erased-key-stays-seven-seconds.md).
- [Revisions starved](bugs/revisions-1-starved-by-a-small-dimension.md).
- [A lagging subscriber got a wrong window](bugs/rows-2-old-row-changes-on-an-emptied-window.md).

## What it did not reach

Only one run was really busy, at 25,000 records a second. Four others lowered that threshold in the program. No run had retention, an accepted loss or a suspended view. One grew from five nodes to eight, and ended with four shards; the others had two.

# Metrics by table, and the console's lists

## The problem

A node had about 200 metrics, and none had a help text. Nothing gave the delay of acknowledgements or finals, or said which table was behind.
The console offered 6,000 views in one menu, without their queries or costs. Only the command that took a backup knew how it was going.

## Help texts

| option | verdict |
|---|---|
| A text where each metric is counted | Several metrics are counted in two to four places, and lookups on hot paths would carry the text |
| One file that the program embeds | Chosen |

Most counters appear with their first event, so a busy cluster never shows those of rare failures. A second test therefore compares the file with the names in the source, in both directions.

## Labels by table

A `table` label on `records_total` would have changed existing series, and a scraper without rights would have lost them. So the series by table have new names.

They are not in `Metrics`, whose values live for ever and have no owner. They are plain integers in the node's `HostedTable`. They go when the table does, and names and rights are looked up at each scrape.
A scrape waits at most 500 ms to confirm rights, and otherwise leaves these series out.

Timing a write takes two readings of the clock. Above 100 writes a second to one table on one node, one write in 16 is timed and counts for 16. A single slow write can then be missed.
The cost was not measured. A write that is not timed does one lookup in a flat map and about a dozen additions.

The delay of finals could run from when the merger heard of the watermark. That would hide a feed that holds the watermark, which is a delay that subscribers see. So it runs from the window's end plus the lateness,
and loading history fills the last bucket.

## Backups

| option | verdict |
|---|---|
| Nodes read the location | They would have to keep its credentials |
| The catalog stores the outcome | It outlasts restarts, but needs a new stored format, and progress would still need another way |
| The command tells every node, and they keep that in memory | Chosen. It is lost once all nodes have restarted |

## 6,000 views in the console

The node searches and sorts, and sends 100 rows. `/v1/views`, which a page asks for every 3 s, now answers 304 until the catalog changes. Suspended views are looked for every 5 s instead of every second.

In one run with 6,001 views on three nodes, in a build without optimization of the upper layers, the list opened in 0.4 s and a search took 0.5 s. One open page raised the idle cluster from 0.04 to 0.16 cores.

## Causes for every way in were taken out again

With a cause in each invalid row from HTTP, eight bodies of 300,000 such rows took a leader of 256 MiB to between 274 and 282, against 154 to 164 without. Its followers rose from 45 to 105.
They came back once [uploads in flight](uploads-in-flight.md) were bounded.

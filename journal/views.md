# Standing queries

Unless noted, figures are nanoseconds of pane work per record, from `perf` over `millrace bench` on a 32-core EPYC guest
with one L3 cache, which other jobs held at a load of 30 to 80. Runs differed by a third, so only large changes mean anything.

## Mergers pull, and nothing about panes is replicated

The first design had leaders update panes as records commit, and put merged panes in a replicated table. Both need state that
must survive a failover exactly once. Instead a merger holds a log position for each partition and asks for what came after it. A
position means the same on every replica, so failover needs no code of its own, and a sealed pane can be recomputed or copied by
anyone. The first run of the tests with random kills, pauses and cuts passed unchanged. Updating per batch was never built, so there is no comparison.

The price: panes live only in memory, history beyond them is a scan, and a grouping is not split among mergers.

## Classes, not columns

Turning a filtered column into a grouping column needs its cardinality, which an empty table cannot give. The filters' own
constants bound it instead: n constants cut a column into 2n + 2 places, and places that no filter tells apart are joined. That
covers equalities, lists and thresholds with one mechanism.

It had one wrong answer, found by the `hard` benchmark: in a set with a single class, a view whose filter accepted no class took every group.
Seed 6 of the random fault test failed for the same reason: it fails again with just that fix taken out, and seeds 1 to 299 pass with it.

Sets first allowed four classes a view. Once scans were shared, one class a view measured the same on `hard` (3,240 against 3,410), and
is simpler to explain.

## What the grid cost

| step | commit | ns |
|---|---|---|
| Each of 24 pane sets scans for itself | 15a8b8d | 455 |
| `HAVING max(x) > c` drops the records below `c`; thresholds are vector comparisons; 10 scans | 26df7ca | 286 |
| One scan for all, with a cube of up to 262,144 cells | 12f3981 | 304 to 357 |
| The same, with cubes of up to 8,192 cells | f745e55 | 305 |
| Sets with large tables get a scan each | | 277 |

Fifteen views by meter had a cell for every record, hashed at the leader, the merger and the standby. The rewrite of `HAVING`
removes that only for a lone minimum or maximum; a sum by meter still pays it.

**One scan.** When slices became packed, decoding for each set cost 44. Mergers now refresh at multiples of the period on the cluster's
clock, and a leader holds requests for 50 ms, so they get the same positions and share the next scan too. Decoding fell to 12 to 17.

**Large cubes lost.** Feeder, substation, district, tariff and status together have some 60,000 cells at half the fleet, and rolling three
groupings up from them should have saved two passes in three. Aggregation instead rose from 130 to about 200. Alone, with the L3 quiet,
such a cube took 33 a record; with it busy, 110, against 30, 19 and 10 to 19 for the separate passes. Wrong guesses on the way: that the
estimate of cells was off (it was fair), that steps hopping between cores was the cause (longer steps changed nothing), and that taking
512,000 rows through one state at a time would restore locality (88 against 110 for the cube, and twice as slow for small tables). So a cube must fit a core's own cache.

**One scan for everything lost too,** for the same reason: the table by transformer pushed the others out of the cache at every batch.
Aggregation was 196 with one scan, and is 144 when large sets are scanned apart, for 10 more in decoding. On the grid, then, sharing scans is
about level with not sharing them; it pays where there are many small sets. Keeping all of a group's states in one row, so that a record
misses the cache once, is the next thing to try.

`hard` went from 9,100 to about 3,300, through vector comparisons and division, gathering each column once, and the shared scan.
Its filters are unrelated, so most of what remains is aggregation that no other view can reuse.

## Finals do not wait for revisions

A set first did everything in one sequence, and kept refreshes a second away from seals by timing. After a failover, though, a refresh
reads every open record, and finals queued behind it. A refresh's pull now runs beside sealing at a lower priority. If a pane is sealed
meanwhile, the seal has pulled its own records from the same positions, and the refresh's part for it is dropped.

## Incomplete is said of the view, not of each result

With two of three nodes paused, subscribers kept their provisional windows. The standby that took over had no open panes and could pull
none, so it had no window to revise. A merger now also tells followers which partitions it lacks, and they mark what they hold.

## The tree

Above 16 leaders, about the square root of them gather and combine the rest. It has run in the simulation, on 40 nodes. It has not been
timed against the flat merge.

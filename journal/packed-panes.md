# What a merger holds

**Problem.** With 1,200 varied views over 200M meters, the mergers were estimated to need over 32 GB after 340 s, and one view that counts distinct meters for an hour 70 GB. Eight mergers have 12 to 19 GB for views between them.
Sets were suspended near the first final. With 6,000 views, sealed panes were put at 595 GB, at 186 GB if parted by length, and at 35 GB if also packed.

## Measuring

`merger_bench` gives one merger the readings of one substation in 32, through the real scan, store, slider and assembler. Fine groups are then as many and as full as on one of 32 shards. Coarse groups are all there, so their figures do not multiply.
The table is after 400 s of event time. Times are single runs on a busy host, where they differ by a third, so trust the bytes.

| | before | after |
|---|--:|--:|
| Memory of the merger, MB | 1,828, and 188 for its copy | 391, with its copy |
| Of which `DISTINCT` sets | 1,081 | 55 |
| Of which other sets by feeder, substation, transformer or meter | 668 | 289 |
| Sealed panes once every window is full, MB | 4,522 | 332 |
| A follower, MB | 188 | 109 |
| Bytes for a sealed cell of those fine sets | 56, and 17 for the copy | 12.9 |
| ns a record: merging and sealing; sliding; results | 269; 250; 160 | 203; 87; 149 |
| Fine sets, ns: merging a cell; sliding a row; a row's result | 119; 19; 90 | 113; 17; 91 |

Another seed, with a 64th, has no view of an hour's meters. It went from 864 MB to 266, and its full sealed panes from 1,440 to 221. With the same sets, the old and the new program gave finals with the same digest.

**My first guess was wrong.** I expected loose cells to be the larger part. `DISTINCT` was three fifths of the memory and half of the time.

## What each change gained

| change | by itself |
|---|---|
| `DISTINCT` over integers as sorted gaps, in sums, panes and messages | Its sums 326 MB to 18, its open panes 126 to 9, and its bytes on the way by 45%. Its time 363 ns a record to 113 |
| Sealed panes stay packed | Fine cells 56 bytes to 13. Sealing them takes 2 ns a record more |
| The copy for followers shares those bytes | 109 MB |
| Lengths are parted from the start | See below |
| Removals hide cells | In `hub` with 6M meters on three nodes, followers copy 153 MB in place of 201 |

A view does not share a set with one that is at least so many times as long. These runs have a 128th of the fleet.

| ratio | sets | cells a record | full sealed panes of fine sets, MB |
|---|--:|--:|--:|
| No parting | 548 | 0.44 | 105 |
| **5** | 658 | 0.49 | 48 |
| 3 | 690 | 0.50 | 43 |
| 2 | 751 | 0.52 | 39 |
| 4/3, which 0.5.1 used once a set was large | 789 | 0.53 | 37 |

**Parting costs the leaders.** The 600 `mixed` views of `pane_bench` make 394 sets in place of 329, and `grid` 10 in place of 8. I did not isolate the time. Most new sets are coarse and gain nothing, but the planner cannot know how many values a key has.
Parting by measured size, as 0.5.1 did, spares those. But it replaces sets under load, and each new one reads a whole window again.

**Packing costs restatements.** In that `hub` run, comparing windows took 1,220 samples of the profile with loose panes, and 1,490 with packed ones, since each kind of window decodes the same blocks. Keeping a job's decoded blocks (`BlockMemo`) gave 1,450 in a profile that had a tenth more samples.
Applying edits went from 1,690 samples to between 1,300 and 1,600. So a change now touches fewer cells, but **`hub` is not measurably cheaper for it.** With 1% of records corrected, each round touches most groups of most panes, and 21M groups were restated for 15M records. Only fewer rounds would help much. Runners-up still take 48 bytes loose, and half of the time of unpacking.

## The roofline

| | limit | now |
|---|---|---|
| A pair of `DISTINCT`, among 3M hashed 40-bit ids | 2.5 bytes | About 3.1 in panes, and about as much in a sum |
| A fine cell, with about five states | About 7 bytes, estimated from the values' ranges | 12.9. A sum of doubles takes 11 bytes and needs 8, and keys take 3 |
| Merging a fine cell | About 15 ns: a lookup, and a nanosecond or two to decode and add each state | 113. Most parts had a few cells, as those of stragglers and fast clocks do, and each costs microseconds to open |
| Sliding, for a row | About 5 ns | 17 |
| A row's result | About 15 ns to copy and encode | 91. About a quarter is the division and printing of `avg` of numerics |

At 12M records a second that is about four cores over all mergers. Revisions are about half of it.

## Rejected

| option | why not |
|---|---|
| Roaring bitmaps | The benchmark's meter ids are 40-bit hashes, so a container would hold about one value. Gaps take two to seven bits for close ids, and serve both |
| Keys shared between a set's panes on the followers | Keys are a quarter of a cell. It needs a dictionary that survives failovers and splits, and a form that 0.5.1 cannot read. On the merger, panes do share the keys' numbers |
| A form in memory with direct access to each cell | The merger would hold its panes twice. Blocks of the travelling form give nearly the same |
| Thinning `DISTINCT` to each value's last pane | By estimate it takes the hour's view from 4 GB to 1.5. But the pass takes seconds on a final's path, and followers copy everything again |

None of these was built.

## What stands in the way

**One group's values live on one shard.** The hour's view has six large groups. A third of it took 380 MB after 725 s, and would take about 1.3 GB after an hour. Its final took 0.5 s to slide, and its revisions 3 s a minute.
A set may have 0.75 to 1.2 GB on a node of 6 GiB. So ten minutes fit unless most of the six fall on one shard, and **a whole hour does not.** More shards do not help once the six are apart.

Splitting by value needs no change to leaders: give the set one more key, a hash of the value. Mergers would send partial states, with each count in place of its values, and the subscriber's node would add them before `HAVING`.
It must not be the rule, since a view by feeder would then send a row from every shard. So a set has to change its placement when it proves large, and pieces of two placements must never be joined. Keeping small sets whole on one shard needs the same.
For both, put the placement in the set's definition, so that a change makes a new set. Put it in `AsOf` too, so that combiners and readers refuse mixed pieces while the shards move over. [Both were built later](widths-of-pane-sets.md), in other ways.

## Following

Each `Follow` listed all of a node's views, and the merger searched them all whenever any had news. Now the list is sent once a second, and requests in between amend it. This was not timed.
My first version left a view out of an amendment if it was no longer followed. The merger then sent its news again without pause, and a seed of the simulation never ended.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### What a merger keeps

A set numbers its groups once, and its panes refer to them by number. A pane is **loose** while parts are being added up, with an array for each state. Then it is **packed** (`panes/packed_cells`), in the same bytes that the followers copy.
A packed pane has blocks of 2,048 cells in the order of their groups. So a slide decodes only the states that its views use, and a few groups are read without the rest.

A removal that takes a cell away **hides** it, and puts any new cell in a small pane beside the large one. Followers copy only that and the hidden keys. The running sums subtract the hidden cells, and the two stacks add up just those groups again.
A pane is packed anew once it would hide an eighth of its cells, when it is joined, and at a purge.

`DISTINCT` over integers keeps each group's values sorted and packed as gaps, each with the number of panes that have it (`expr/states/integer_bags`). Panes that come and go wait beside those until they are an eighth of them, so a late record costs little.

| exception | what happens |
|---|---|
| A state lists values, as `DISTINCT` and exact percentiles do | The pane has one block |
| The set has a sketch of percentiles, which cannot be negative | A removal packs its stretch anew |
| The cluster is not finalized | Both of those, for every set, since 0.5.1 reads neither blocks nor hidden cells |

`merger_bench`, in `bench/panes`, gives one merger its share of a large fleet, and reports bytes and time for each cell.

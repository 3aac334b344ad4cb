# What a flush, a merge and a copy cost

In 0.2.0 they took about 44, 50 and 46 ns a record, and the aim was 35, 28 and 20. **The merge misses that by far.**

The harness flushes and merges one partition of the full fleet on one thread and a real disk. The host was at a load of 70 to 90, and one binary's time moved by half
between runs. So variants ran side by side, and were compared by their profiles, with the unchanged encoder as the yardstick.

## The roofline

On these guests a line that is not in the core's own 1 MiB comes at the speed of memory, about 5 ns, however many are in flight. The shared cache is of no use. And one
scalar step for each value, such as a gather or a count, costs 0.5 to 0.7 ns even within it. With ten columns:

| ns a row (estimated) | read and unpack | sort | gather | encode | sum, copy, system calls | in all |
|---|--:|--:|--:|--:|--:|--:|
| Flush | 4 | 5 | 5 | 7 | 4 | 25 |
| Merge | 9 | 3 | 5 | 7 | 5 | 29 |

Choosing encodings once a column was dropped unbuilt: the sampling is under 3% of either. So was a cheap encoding for flushes. It would save 4 ns of 7, and add 2.5
bytes to three writes and two sends.

## Gathers

A third of a flush was gathering: 13 arrays, with the NULL flags, most of them larger than the cache.

| tried | outcome |
|---|---|
| Bundling a row's values into a few 64-bit words, an array for each | Worse. The four gathers took 23 ns, as much as the 13 had, since each array was 1.9 MB. The guess had been that the shared cache would hold them |
| The same words side by side, for one miss a row | The gather halved, but bundling and its scratch memory took most of that back. Flushes gained 7%, and merges lost 16% |
| **One column at a time, in 1, 2 or 4 bytes a row, with its NULL flag in the top bit** | A flush went from 5.6 to 4.7 times its encoding; 33 ns against 43 at their best. Nothing for merges, whose steps were in the cache already |
| With that: vector gathers, reading the array through first, or keeping the row numbers out of the cache | Nothing, each |

A narrow column keeps just a value's lowest bits, so it can be filled before the least value is known. Only its width is guessed, from the first piece.

Not tried: dealing rows into blocks by key first, and sorting each block within the cache. It might save 6 ns more.

## Merging without sorting

Inputs that follow each other in time need only the leading key sorted, stably. Dealing packed (key, row) words into buckets does that in two passes. The old way dealt
row numbers, and then gathered both keys to check them.

| share of a merge that is sorting | 8 inputs | 60 inputs |
|---|--:|--:|
| 0.2.0 | | 15% |
| Dealing words; Highway sorts each bucket that got two keys | 24% | 12% |
| **The same, with insertion for small buckets** | 15% | 11% |
| A true merge: pairs of runs through a vectorised bitonic network | 15% | 17% |

So the sort was never the cost. A step used to end at the first input's end of block, and like inputs reach those together, so a step was many rounds of tiny pieces. Looking
into the next block cured that, and gained less than expected. It also doubled the memory (71 MB), until short remainders were copied out (42 MB). Steps of twice the size were
no quicker.

**For all this, a merge of 60 inputs is no quicker than in 0.2.0, within the noise.** Its profile is flat: reading, checking and opening blocks 28%, unpacking pieces 22%, encoding 16%, gathering 13%, sorting 12%. Six
of the ten columns never change for a meter, and are still unpacked, gathered and found to be runs. Skipping them would need the inputs to say so.

Comparing sizes found a fault. With over 2,048 distinct strings in a step, every block stored the whole step's dictionary. Merged readings with a text key went from 5.57 bytes to 4.38.

## Copies and manifests

The first rows of each period and those of fast clocks stayed strays for good, so every manifest carried more of them, up to 16,384, and every follower decoded them again at each
flush. Then they became a component that spanned buckets. They now join their period's slice when it is flushed.

Files are padded to whole pages, which saves a second open and a buffered write on each replica. They are fetched 4 MiB at a time, and the latest are served without a worker. These went in together, and
the host's noise is larger than any one of them. In two runs of six nodes, before and after:

| for each 100 samples in the encoder | before | after |
|---|--:|--:|
| Writing manifests | 46 | 37 |
| Fetching and writing copies | 90 | 58 |
| Followers decoding carried strays | 10 | 5 |

Those were runs of 80 s, in which few strays have gathered. In the second, flushes took 36 ns a record, the closing merges 41, and manifests, copies and serving them 24, without socket time.

A manifest still takes three syncs, about a millisecond. Two slots that are overwritten in turn would take two, but a damaged newer slot could not be told from a torn one, and the log
behind it is gone. That was not built.

## A second look

**The figures misled.** A 60 s run seemed to spend 75 to 100 ns a record on its analyst, 120 to 215 on merges, and more in its first half than in its second. A profile by thread and by second said otherwise.
Merges that are behind take turns with scans and are counted with them, so the analyst was 21 and the closing merges 49. What was counted as merges was the first touch of memory.
And the first half is the cheaper one: the whole run is dearer than its second half because two thirds of its flushes, and all its merges, come after the load.

Memory is not touched twice. Page faults stop within 15 s of the first flushes, and in a run of 11 minutes the nodes grew only from 7.0 to 8.2 GB after the second minute. The first touch is about 3 ns a byte where the
hypervisor has to supply the page, so 200 ns a record in a 60 s run, and 15 or less on a machine whose memory has been used.

| ns a record, from profiles on a loaded host | now | floor or budget | what is between them |
|---|--:|--:|---|
| Flush of one slice | 38 to 55 | 25 | Gathers 12 to 16, encoding 9, sorting 8, unpacking and narrowing 9, copies 5 |
| Merge of 2 to 60 inputs | 47 to 55 | 29 | Unpacking and narrowing 11, encoding 10, reading and checking 9, gathers 6, sorting 6 |
| Copies, 39 bytes a record once merged | 55 | 14 | The loops pay 1.1 ns a byte, where a bare socket costs 0.35: `sendmsg` 0.44, receiving 0.2, two checksums and a copy 0.25 |
| Manifests and making files | 25 | 7 | Three syncs for each manifest on each replica. 7 is ext4 without a journal, passing over inodes that were lately freed |
| One analyst | 21 | 15 | About half is unpacking and reading, and half aggregating |

In the run of 11 minutes on an idle machine, merges and deleting their inputs came to about 90, by subtracting the analyst. Why that is so much more than the profile's 47 is not known.

**Slices that are due together become one component.** When a stream stops or a backlog is released, several settled slices of a bucket are flushed at once. Each made a file, which was copied
twice, merged, and copied twice again. In a 60 s run of the full fleet:

| | before | after |
|---|--:|--:|
| Bytes merged, a record | 15 | 5 |
| Bytes copied to followers | 60 | 40 |
| Merging, ns a record | 49 | 17 |
| Sorting, gathering and encoding in flushes | 50 | 80 |
| Flushes, copies, merges and scans off the loop, on an idle machine (different sittings) | 214 to 228 | 161 to 186 |

A sort of four slices leaves the cache, so the flush gave back what the merge had cost, and the gain is in copies and files. **A steady stream gains nothing,** since its slices fall due one at a time. With it, short ties in a sort have their next key
loaded in one pass; that was not measured alone.

**What gave nothing,** each beside a control in the harness or in a cluster:

| tried | outcome |
|---|---|
| Sorting each chunk first, so that the gather reads every chunk in order | One slice went from 38 ns to 62, and four stayed at 64. The sort took the chunks for a merge's runs and dealt them, and the gather got slower, probably because chunks of equal length share cache sets |
| Merge steps of 2, 4 or 16 blocks in place of 8; three times the read-ahead | All within the noise, so the cost is for each value, and not for each piece |
| Never copying a block's remainder out | 3 to 5 ns, for 30 MB more in each merge. Copying only shorter ones gave nothing |
| Reusing the joined key column in place of reading it again | Nothing measurable |
| One arena, and a fifth of the large slots in each thread's cache, which held 100 MB a node | 3% less memory at 50 s |

Of a node's 745 MB of live memory at 55 s, the heir's entries are 240, slices 220, identity sets 80 and fresh components 55. [What followers keep](what-followers-keep.md) weighs the first.

## Pace

A bucket closes in every partition at once, and its merges ran at full speed on half of the workers: for the full fleet, 13 GB read and 12 GB written in one burst, on the disks that the log
syncs to. They now take rows four times as fast as the node has lately flushed them, which follows any load without a setting. Its effect on acknowledgements could not be measured on the
loaded host.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Flushes

A slice becomes a component a few seconds after the watermark passes it, though late records still trickle in, or when memory or the log needs the room. One that the watermark
has not reached waits for slower feeds until its partition has had no record for 40 seconds, or until it has had none itself if it is over
an hour ahead. It takes along the strays of its period, and the few late records that come during its flush become strays. Neighbours in one bucket that the watermark has passed and that are due together, as after a backlog
or a load, become one component of up to two million records. Long rows are cut into components of a thirty-second of `--memory`, between 4 and 128 MiB.

The other strays are written each time 32,768 have gathered, or 262,144 while the watermark stands still; those ahead
of the watermark are then cut by time into a few components. Up to 16,384 strays are saved inside the manifest instead, so
a sparse table makes few files, and a fast clock's records do not overlap live traffic.

### Merges

Merges only save space and reading time. Neither writes nor windows wait for them. Components are merged when their
bucket of event time closes: 10 minutes, then 2 hours, then a day, until the result has 4 million records, or 12 million within 10 minutes. A bucket also closes when its stream stops. A busy
table's records are therefore merged once, whatever its retention. Records that fit in no bucket are merged 16
components at a time, and so are late ones whose components overlap. A merge has up to 64 inputs, and fewer if those would need over a seventh of `--memory`: 12 at 256 MiB for a table with text.
A bucket that reaches that many is merged before it closes. While records arrive, a bucket that the watermark has not passed is left alone, up to 256 components.

The smallest merge goes first, behind all other work. A node merges four times as fast as it has lately flushed, and at
least a million records a second, so a bucket's merges are spread over a quarter of the next. A tree whose stream has stopped
does not wait. If a tree falls a whole merge behind, merges go twice as fast and take turns with
ad-hoc scans until none is due, and `millrace_lsm_merges_behind` is 1. `millrace.tables` shows `components` and
`merge_backlog_bytes`.

Once a tree has over four merges due, and its node more bytes than a quarter of `--memory`, merges no longer yield. They get threads of their own, at the priority of writes, until
that is no longer so. On a node with no processor to spare, that lowers the [peak rate](../docs/guide/feeds.md#past-the-peak) to one at which they keep up. A merge that is paused, hangs or has no room to start holds nothing back.

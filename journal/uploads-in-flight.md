# Memory that nothing counted: uploads in flight, and lists of changed groups

All figures are the peak resident MiB of the largest of three nodes with `--memory 256MiB`, with about 33 of the program itself. Causes come from jemalloc's heap profiles
(`MALLOC_CONF=prof:true,lg_prof_sample:17,lg_prof_interval:26`, and `jeprof` on the largest dump).

## A thousand senders

A node with 1,000 HTTP senders once reached 322 on an overloaded machine, and 66 more runs did not repeat it. Pausing its two peers did, at the first try: 314.
Each upload could have eight batches unanswered. Their size shrank with the number of uploads, but not below 16 KiB of text, and each batch has about 24 KiB of tasks and messages besides.
The allocator's dirty pages and the copies for slow peers, which were suspected, were not the cause.

| option | verdict |
|---|---|
| Smaller batches | Not built. The cost for each batch would remain, and there would be more messages |
| Uploads queue for one share | Not built. A table without a majority would stop all others |
| Each may always have one batch, and more only while all together hold under a tenth | Chosen. `COPY` has such a rule already |

| 1,000 senders, both peers paused | before | after |
|---|---|---|
| valid rows | 311 | 140 to 160 |
| invalid rows | 326 | 162 to 166 |

The one batch of each is bounded only by the limit on connections, which is one for each 128 KiB of memory on each port.

An invalid row of two bytes has a cause of a hundred, in several copies, and a batch had up to 2,000 of them whatever its size in text. That number now shrinks with the text.
So causes are stored for every way in again. Eight bodies of 300,000 such rows reach 209 to 223, where they reached 274 to 282. Most of that is rows that wait for their flush, within their share.

## Erasing 100,000 keys under a roll-up by key

| state | peak |
|---|---|
| before | 268 to 295 |
| mergers list fewer groups | 229 to 296 |
| the roll-up's patcher too | 243 to 271 |
| changes are netted in smaller shares | 214 to 276 |

Changed groups are read again with a filter `key IN (...)`, which takes nearly 2 KB for each value: 160 MB here. The first guess at who makes it, the mergers, was wrong, though they can too.
It was the patcher. Both now list one value for each 32 KiB of `--memory` at most, and otherwise read all groups. Next came `cancel_out()`, with 75 MB. The overrun is smaller, and not gone.

## A view by 5M meters

Its profile has no one cause. Of 226 MB in use, open panes had 61, slices 51, received messages 23, key filters 18, and encoded panes and flushes most of the rest. It is still open.

## A takeover from a larger node

This test has the least margin: 232 to 273 in 60 runs. It does not count the program, and so fails at about 290. At its peak, slices had 113 MB, one flush 56, and entries on their way from and to the log 55. It was left as it is.

## What stalls showed of Kafka

Stopping nodes for 0.2 to 0.8 s while the tests ran made a reader record a loss that had not happened, in 6 runs of 80. Behind a damaged batch, librdkafka 2.0.2 fetched from offset 3546085752558985773,
which is text from a message, and reported the refusal after the partition had been stopped. A reader that is stopped by damage now asks the broker before it believes that. It then passed 110 runs of 110.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### HTTP uploads

A client may close its sending side and wait for the reply. But within a second after the node has paused, such a request is taken to have been given up,
and is refused with 503, or 429 in the middle of an upload. The SQL port does the same. `progress=now` then counts from before the pause.

After an early reply, a node discards the rest of a body of stated length for as long as it keeps coming, and any other for 30 s, so that its sender can still read the reply. If an unacknowledged row was read with the help of others, as under `in_order`, every row is listed.

Uploads share a tenth of the node's memory, in smaller pieces the more there are. Each can always have one batch unanswered, and up to eight while that tenth has room. One with a record longer than its piece, or with a compression window,
waits for room in another sixteenth, and gets 429 after 30 seconds. `tests/limits/test_memory.py` holds a node to its `--memory` under such loads.

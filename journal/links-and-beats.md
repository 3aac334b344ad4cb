# From socket to log to reply

**Problem.** In 0.2.0 about 280 of a record's 744 ns went to what carries it: sockets, wake-ups, links, RPC, Raft, the log and the table
clock's traffic. A stand-alone program that only receives, replicates, syncs and answers, with the same arrivals, needs about 110. On 80
machines nearly all the cost is of this kind. A link was also one queue, so a heartbeat could wait behind 256 MiB of panes.

**How it was measured.** The host had two to three runnable threads for each core throughout, and one build's loop varied from 390 to 520 ns
between runs. So the figures are from one profile of 8 s each, at 1.45M records a second on six nodes, and a change is judged by counts, or
against a part of the same profile that it did not touch. No delay could be measured: 0.2.0 itself had a p99 of 0.2 to 3 s there.

## What was done

| change | before | after |
|---|---|---|
| Links read and write their own sockets; quiet ones sit in a second poll set; entries go to the link uncopied | Asio 20 ns, links and RPC 39, `setsockopt` 5.5, `recvmsg` 42, beside 212 of untouched work on rows | 5, 20, 0 and 25, beside 152. Scaled by that, 26 ns less |
| A beat of 32 ms, which the table clock's entries join | 21,300 envelopes and 5,950 to 7,900 syncs in a run of 20 s | 17,500 and 4,200 to 4,400 |
| Replicas are prefetched a batch at a time, and ticked when a sync ends; a machine's durable index is remembered | Consensus 0.32 of the work on rows | 0.27, or about 6 ns less |
| A feed's median by selection; timers that are due skip the alarm | The medians took 4 ns | Not measured alone |

**Links.** Through Asio every read was followed by a second that found nothing, every write went round the loop twice, and each quiet socket
cost an `ioctl` in every beat and two `setsockopt`s whenever it had bytes. Its TLS stream wrote one record for each system call. Now the
links' sockets are in two poll sets of their own. Asio waits on one of them, and nobody on the other, which the beat asks once. All links share
their buffers, so those are warm. Asio stays as the loop because SQL and HTTP need it and it does not give out its descriptor. The price
is two more system calls for each wake-up, about 6 ns.

**Lanes.** A second connection for bulk would have been simpler, but doubles the handshakes, which are what hurt at 320 machines. So long
messages are cut into frames, and `TCP_NOTSENT_LOWAT` keeps the queue on this side of the kernel. Requests are never urgent, only their answers: a
cancellation that overtook its request would leave a handler running for good, and writes of 12 MB would hold up heartbeats again.

**The beat.** A fixed 32 ms would have taken a fifth from senders that wait for each answer, since they get one request through in each beat. By
their rate they look like any other flood. What tells them apart is when they come: all just after the answers. So one beat in 16 also
collects at its middle, and the period halves while the second half is empty. Eight such senders of 1,000 rows went from 25 ms a request in 0.2.0 to 19, in
one run each. What remains is the log's own wait for company.

That wait stayed a class of its own. Merging it with the beat was the plan, but it answers another question: it also paces a node that only
follows, and thousands of single rows a second, for which there is no beat.

**Slow senders.** A sender was first made quiet at each request and released after 300 ms. With 2,000 feeds that each send once a second, that was 7% of all CPU. Now
it is made quiet at its second request, and stays so for 2 s.

**A collapse that looked like noise.** One run on the busy host acknowledged nothing for 20 s, and the first guess was the shared disk. Six nodes on one core with three times
the load then did it every time: a beat took over a second, senders took the node for silent and sent again, and comparing the repeats made the next beat longer still. The
root is that a node took in more than it could finish, which is not the links' to limit. But they could make it worse in one way: a link moved at most 1 MiB in a turn, however long the
turn was, so envelopes could wait for seconds. A node's link is now emptied in each turn. That alone did not end the collapse.

## What gave nothing, or was left

| idea | result |
|---|---|
| The program's code on huge pages | On half of the nodes of one cluster, then on the other half: 1%, within the noise |
| Reno in place of BBR on loopback | Likewise nothing, in one usable run |
| Writing zeros ahead of the log | Not built. Growing a file is 19 of the log thread's 47 ns here, but only until segments are reused, a minute in. It would double the bytes written until then |
| Reporting to the table clock every 250 ms, not after each request | Not built. Reports are a seventh of all requests, so it might save 9 ns, but every final would come up to 250 ms later |
| Letting one follower answer only with its next envelope | Not built. It might save 8 ns, but a commit would wait for two chosen disks and not for the quicker two of three |
| Sealing TLS records without OpenSSL's record layer | Not built. It is 10 ms a second on each node of a large cluster, about 9 µs a record, but it is no place for code of our own |

## What is left

| ns a record, on six nodes | the server | the stand-alone program, within minutes of it |
|---|--:|--:|
| Sending | 64 | 44 |
| Receiving | 22 | 24, with its followers' work |
| Sleeping, waking and timers | 45 | 21 |
| The log's thread | 47 | 24 |
| Raft, log frames, RPC, links and the clock, outside the kernel | about 80 | |
| | about 260 | 113 |

So the budget of 110 is missed by far, and two thirds of the rest is the kernel's. A third of sending is the interrupt that wakes the receiver on the same
machine. A node still sleeps six times in a beat: for the beat, two envelopes, its sync and two answers.

**At 80 machines** 3 cores allow each node 37 ms a second. Its 400 requests at about 25 µs of kernel each, 1,100 TLS records, and 31 beats with a sync,
four envelopes and five wake-ups each, come to about 40 before any row is touched. Twenty-four nodes with TLS and that load on each took 66 ms a second in loop
and log, with 600 views: 26 in the kernel, 10 in OpenSSL and 9 in consensus, RPC, links and the allocator. Reaching 3 cores needs fewer requests, which means fewer leaders while
the load is light, or relays from far fewer nodes than 128. [Both were tried later.](relays-and-leaders.md)

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### The beat

| load | the beat |
|---|---|
| One request at a time, or under 4,700 records a second | None: a write is proposed at once |
| More | 1, 2, 4, 8, 16 or 32 ms. The last is reached at 150,000 records a second |
| Senders that wait for each answer | It is halved for as long as its second half brings next to nothing |
| 131,072 rows wait on a node | It comes at once |

At 16 ms and more, clients' requests stay in their sockets until the beat, and so wake nobody. Anything else that
such a client sends waits with them, until it has not written for 2 to 4 s.
What a [relay](../docs/guide/scale.md#what-goes-through-a-tree) has gathered starts the leader's beat at once.

A row that may correct a stored one is first [looked up](../docs/internals/storage.md) on a worker. At 16 ms and more, the beat waits up to half a period for a search of at most 1,024 rows. If the table has no `version_column`, it waits at most 3 ms.
A beat's searches of up to 64 rows share one worker, and any that has not begun after 4 ms gets its own.
The corrections then share their partition's entry with the beat's other rows, so a request is committed in one round.

### Links

Two nodes share one connection, with two lanes. Raft's messages, heartbeats, pings and the answers to writes are urgent. Panes,
results, copies of files and all requests are ordinary, and leave in frames of 256 KiB. So an urgent message waits behind less than
1 MiB, beyond what the network already carries. A link with 256 MiB waiting is broken, and made again. A lost packet is sent again after about 50 ms, or 200 ms on Linux before 6.15.

A client reports its feeds to a table's clock over a second connection, so that on a slow line the reports do not wait behind its rows.

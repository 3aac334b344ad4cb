# The benchmark's client was crashed by our own counters

- **How it showed.** In a run of f20c4a1e on 80 machines, share 0 died 30 s after writes went on, while it sent its backlog. The kernel logged a write to address 0, in the middle of an instruction of `ShardCombiner::follow`.
- **What that line says.** The stack was aligned as it is just after a call, so a pointer to code was damaged. The address differs only in its low 16 bits from the resume and destroy functions of `TaskScope::run`, `sleep` and `Signal::wait_until`.
  A coroutine's frame begins with those two pointers. So two bytes at the start of a frame may have been overwritten, by an overflow of the block before it or through a stale pointer. That is a guess.
  No jump table leads there with an index from -128 to 255.
- **Reading** the feed client, the router, the calls, the links and the benchmark found no such write, and no state that its threads share without a lock.
- **What was run.** The first three had TLS, hot keys, gzip, a zone lost, replicas replaced, and 45 to 70 s without a majority. Nothing was reported.

| the client had | load |
|---|---|
| jemalloc, asked to fill freed memory | 18 nodes, and 39 |
| An allocator that checks red zones, freed blocks and the sizes of deletes, which also covers OpenSSL and ISA-L | 33 nodes, 160 partitions, requests of about 25,000 rows |
| AddressSanitizer and UBSan | 12 nodes, 160 partitions, the same requests |
| That allocator | 7,440 reads of `/metrics` on 16 threads, with timeouts from 50 µs to 0.2 s |

No rows went through relays, and ThreadSanitizer was not tried.

- **What changed.** Every process now prints its stack when it crashes (`cli/crash`). Abseil's handler was tried first, but it follows frame pointers, and printed one frame.
- **Cause.** It crashed again in a later run, and printed its stack: `Rpc::Impl::transmit_as`. The programs for the machines had a few lines there that are not in the product, to count bytes by message.
  They kept pointers to one runtime's metrics in a static map. A node has one runtime, but the benchmark has one for each feed, on threads of their own, and ends some. So it added sizes of messages to freed memory, which fits the damaged low bits.
  The runs above could not show that, since they were built from the repository, or did not happen to meet it. We did not confirm it from the core file, which was too large to fetch.
- **Lesson.** Whoever looks for a fault must be told how the program differed from its commit.

# Whoever allocates makes the room

Figures are the peak resident MiB of the largest of three nodes with `--memory 256MiB` on 32 cores, with about 33 of the program itself.

## The problem

`test_workers_that_divide_a_scan_do_not_count_on_the_same_room` failed once in CI. It left out the program's pages, and with them 0.5.0 passed the limit in five runs of six.
Fifteen tests came within 11% of their limits or passed them, and each overrun had been blamed on its own workload.

The common cause was the allocator. It keeps freed pages for two minutes, in three arenas, and takes fresh ones whenever those of its own arena do not suit a request.
A thread gave them back once the process had reached 80%, but it slept as long as one core would need to fill the rest. Eight workers were done sooner.

## Options

| option | that test | the 72 memory tests take | verdict |
|---|---|---|---|
| 0.5.0 | 249 to 286 | 376 s | |
| Give back every page at once (`dirty_decay_ms:0`) | 209 to 228 | | |
| The same, with threads' caches of small blocks only | 190 to 204 | | That setting is read before `--memory` is |
| The same, with caches emptied after each job | 198 | 1,313 s | Rejected. I expected a cost of tens of percent, but the kernel took 70% of all processor time |
| Look more often from the thread | Not built | | It would still be a race, and lost on a busy machine |
| jemalloc's extent hooks | Not built | | They run under its locks, where purging is not safe |
| Look in `operator new` | 198 to 208 | 444 s | Chosen |

The machine was shared, so the times are rough.

Each thread counts what it allocates. After 1 MiB, or more while the limit is far, it reads the process's size. If the request would take that past three quarters of `--memory`, or
within 128 MiB of it on a larger node, the thread empties its cache and gives back all free pages first. So the peak is about the larger of that mark and what is really in use.

## Cost

A subtraction for each allocation, and a system call for each megabyte near the limit. A node that really uses more than the mark faults its pages in again and again, and is slower.

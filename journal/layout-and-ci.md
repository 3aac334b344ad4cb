# Ordered folders, ordinary names, and checks that run side by side

**Problem.** The layers were checked, but inside them `lsm` had 70 files in one folder, `query/exec` 55, `partition` 53 and `catalog` 47, and two folders of `window` included
each other. Classes were called `Tenure`, `Burial`, `Bequest` and `Newsletter`. CI took 35 minutes, because its six stages ran in turn and the longest mostly waits.

## Folders

One script moved and renamed everything, before any other work branched off. It left string literals alone, so no message or metric changed its name, and it made the planted bugs'
patches again by applying each to the old tree and renaming the result.

The build checks each layer's `ORDER`. A strict order of folders did not fit `query`, whose `Engine` is used by nearly everything and owns parts of `exec`, nor `lsm`, whose
`Snapshot` is declared early and implemented late. Splitting such headers from their bodies would have put one class in two folders. Instead a layer's own headers take a place in the order,
and the `.cpp` files beside them may include anything. With that rule only six declarations had to move.

`keeper`, for a node that holds the catalog, was renamed and then put back: `state.catalog_replicas` said less, and the manual uses the word.

## CI

The cluster tests run on a third as many workers as there are cores, and everything else beside them at the lowest priority. Tests of stored clusters have fixed ports. Spread over the workers, they took up to 150 s each,
nearly all of it waiting, so they now share one worker's queue. Before that change, on a machine that was also busy with other builds, the whole run took 22 minutes, and the cluster tests 10.
The longest part is one test of 200 simulated nodes, which takes 2 minutes, and about 10 under the sanitizers.

## Compilation

| three sources, CPU-seconds | reader | timekeeper | tables |
|---|--:|--:|--:|
| `-O2` | 11.3 | 7.0 | 6.2 |
| With the common headers precompiled | 8.0 | 5.0 | 4.7 |
| `-O1` | 9.9 | 5.4 | 6.5 |
| `-O0` | 6.2 | 4.3 | 3.9 |

One run each, on an idle machine. An earlier run of the same, beside a build, showed no gain at all. Over half of the time is the front end, so a lower level of optimization is no cure.
The precompiled header has the standard library, fmt, spdlog and the three headers of `base` that seldom change. `rpc.h` and `runtime.h` are left out, since a change to them would
rebuild `column` and `expr` too.

A precompiled header records absolute paths, so checkouts that share one compiler cache through `base_dir` should turn it off, with `CMAKE_DISABLE_PRECOMPILE_HEADERS`.

## In 0.6

Traces of two large sources showed that parsing headers took 6 to 7 of their 15 to 22 s, above all the catalog's variants of changes, which each source instantiated again. So each large layer now precompiles the earlier layers' headers that it shares.
Building the program alone took 170 s on 32 idle cores, against 248 s for 0.5.1, in one run each.

The cluster tests mostly wait, and the longest test under the sanitizers used to begin last. Now all compiling comes first, and clang-tidy, the simulation and the sanitizers run beside the cluster tests. The first two get only idle processors.
That reverses [an earlier choice](tests-under-stalls.md) in part: compilers, whose writes stall the nodes' syncs, still never run beside them.

The checks need about 45,000 CPU-seconds from a cold cache, so 32 cores cannot do them in 20 minutes. The largest items are the two earlier releases (8,800), the simulation's 3,600 seeds (8,400), the sanitizers' build (7,500), clang-tidy (5,700) and the sanitizers' tests (4,700).
One whole run took 27 minutes with a cache that was warm but for those releases. The cluster tests took 17 of them.

A longer stage exposed tests whose retention was a fixed length, while their records were dated from the start of the run. They now ask `retention_from()` for the length.

## A slow machine timed out

On a machine where every stage took about twice as long, the checks took 66 minutes and 87,000 CPU-seconds, and failed: the simulation of 200 nodes took 1,418 s under the sanitizers, and its process passed the 1,800 s allowed for a hang.
The two longest tests now have processes of their own, which start first, and a hang is 3,600 s. These were measured on two large sources, in CPU-seconds:

| option | before | after | |
|---|--:|--:|---|
| Huge pages for the compiler (`glibc.malloc.hugetlb=1`) | 17.9 | 14.4 | Taken. Preloading jemalloc gave 15.0 |
| The sanitizers at `-O0`, `-Og`, with calls for checks, or with traps | 36.3 | 23.1, 33.8, 33.4, 35.6 | Only `-O0` gains, and its tests would run far longer |
| clang-tidy without `modernize-use-using`, which its profile blames for 70% | 3.5 | 3.9 | That time is the map of parents, which the next check then builds |

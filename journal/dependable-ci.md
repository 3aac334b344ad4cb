# Making a whole run dependable

**Problem.** CI refused six of eight submissions. The causes were tests that failed now and then, a collection that differed between workers, and a timeout. With 2,400 tests, a run passes 19 times in 20 only if each test fails once in 47,000 runs.
Both tests that failed last showed real bugs: [a read that gave up](bugs/shortage-1-read-fails-beside-other-work.md), beside [a merger that overran](bugs/analyst-1-merger-joins-uncharged.md), and [a lake's file that could be misread](bugs/lake-4-old-footer-with-new-pages.md).

## Load

| option | verdict |
|---|---|
| Everything side by side, with clang-tidy and the simulation at idle priority | As before. The sanitizers ran at normal priority, and any worker's burst could take another's cores. The cluster tests took 1,000 s |
| A cgroup for each worker, with equal weights | It would guarantee a share and allow bursts, but needs root and depends on the machine's layout of cgroups. Not built |
| Two cores for each of 16 workers | About 290 tests of limits, publications, benchmarks and faults passed on two cores each, on a machine with a load of 70. It would save about five minutes, but 16 clusters share one disk |
| **Three cores for each of ten workers, and nothing beside them** | Chosen. `MILLRACE_JOBS=48 ./dev cluster` gives the row above on 32 cores |

The cluster tests come before the sanitizers and the simulation, since they fail most often, and each failure is printed at once.

In the first such run, style and the collections took 40 s, the build 194 s with a partly warm cache, and 2,546 cluster tests 1,244 s. Two failed, both for changes of that hour and neither for its timing.
The load was between 4 and 12, so the isolation costs time, and a warm run is well over 20 minutes. The later stages were not timed, since other work shared the machine and the run was stopped. Under such work, clang-tidy's idle priority starves it.

## Tests that could not fail

Skips are failures under `--all`, and `.ci/run` stops if it cannot install a tool. One test skipped itself after a stall, and now repeats its set-up.
Four expected failures could pass either way. Three now repeat their race, up to 3, 5 and 10 times, and fail the run if it never shows. Each showed in all my runs. The fourth, record-3, had not shown in its last 15 recorded runs, and is an ordinary test.

## Caches

| what | key | saves, in CPU-seconds |
|---|---|--:|
| Each earlier release | Its commit | About 4,400 |
| A source's pass of clang-tidy | The program, its settings, the compile command, and every file that ninja saw the source or its precompiled header read | Up to 5,700 |
| conda's environments | Their lists of packages | 17 |

A precompiled header has absolute paths, so a cached one is of no use in another folder. ccache's `base_dir` with `pch_external_checksum` would need a checksum of our own for each header, includes without absolute paths, and new flags. I did not try it.
Instead `.ci/run` can show each clone at one fixed path, in a mount namespace of its own. That changes no flag, and does nothing on a machine that has not asked for it.

**Left open.** After a change of only a comment in a precompiled header, ccache can return the old one, and clang refuses it. Adding or removing a line there helps. A fresh machine cannot meet this.

## A test that passed by its seed

`LargeViews.RevisionsThatTogetherOutgrowTheMemoryPauseAndFinalsGoOn` gave a small view 15 s to be revised, to show that it was not paused for 20 s with the large ones. Its slide was 10 s.
Shards revise at multiples of that, and at least a slide apart, so a revision at 2 s is followed by one at 20 s. The manual allows that, and the test passed only while its first revision fell just after a multiple. It failed for 5 of 43 seeds, and for its own once writes took a round trip longer.
The small view now has a slide of 5 s. The limit and the seed are the same, and 44 of 44 seeds pass.

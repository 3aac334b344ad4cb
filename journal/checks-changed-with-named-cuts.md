# A second reading of the checks that changed with named cuts

A model reader who had written none of the changes read every test and check of the simulation that changed between 872ca93f and a23a136f.

| check | verdict |
|---|---|
| `SlowMachine.AddsNoScans` lost its bound of 45 s beside a node with more work than time | **Looser, and it hid a regression:** finals were 75 s behind instead of 25. The bound is back, and the regression is mended for sets whose shards need not agree |
| `UnevenLeaders` allows 21 s, where it allowed 30 | Stricter |
| Four tests of the planner name the new lanes | They follow the design |
| `MovesInLargeWindows` waited for disagreements, and now asserts that there are none | It follows the design. The pause of 20 s before a large window is recomputed now has no test |
| A Kafka partition no longer waits at an invalid message while the catalog is down | It follows the fix |
| Tests that run `bench` give it `--finals-within 600` | That check is new, and these runs share their processors |
| The shim that takes a node's reserve away gives `ENOSPC` | Only the set-up changed, since a node now writes its reserve where it cannot allocate it |
| A simulated backup's own pause ends at the healing | No limit changed |
| Heirs get 30 s to work off a backlog, where the new test first gave 20 | New, and then loosened, since 2 of 12 other seeds missed it |
| A crowd's `jsonb` values no longer must pass without a stopped request; a lone query's refusal is checked instead | New, and then loosened, since it judged a race |
| One seed in 12 is now a steady one | The other kinds keep their checks. Steady seeds time no writes, time no finals if there are dimensions, and allow 25 more round trips with a far node |

The reader also found that [pinned cuts held up `VACUUM`](bugs/cuts-1-pinned-cut-holds-up-vacuum.md), and missed [a wrong answer](bugs/sim-56-search-in-a-snapshot-before-the-seal.md) that the simulation found.

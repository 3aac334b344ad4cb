# A second reading of the checks that changed with pages, widths and PREVIOUS

Someone who wrote none of these changes read each against the check that it replaced at `6ac57f47`. None was found to hide a wrong answer. Two excuse an error that no fault caused, and two cover less than they did.

| check | weaker? | what it hides |
|---|---|---|
| The simulation's feeds begin with no recorded progress | No. The model claimed a watermark that no feed had stated | Nothing |
| With tiny pages, a read may fail with "a large window changed" or "the table has gained shards" | **Yes**: it needs no fault | **A real error**, which is older than the check. A read of a paged window can give `57P03` in a sound cluster, when its merger moves or shards are added. A page that is dropped too early would pass too |
| A subscription may end with `57P03` between the parts of a window | **Yes**: in every seed, and it needs no fault | **The same error**, for subscribers. They resume, and still must get each final once, in order and right |
| With tiny pages, a disturbed wild run may give `53100` | A little. Promise 6 allows it, but the check does not ask whether a disk was full | A needless `53100` amid other faults |
| With spools, a subscriber may be evicted | No: only just after it has stalled, in seeds that leave it no memory | Nothing |
| A subscription may end with `57P03` because [its disk lost its unread messages](bugs/sim-26-unreadable-spool-ends-a-subscription.md) | No: only a failed read gives that message, the run must be wild and disturbed, and promise 6 asks for that code | Nothing |
| With tiny pages, links and jobs take at most 2 ms, and views of rows are not held to 5 s | Yes, as coverage: that is 30% of the seeds | No seed has pages on a slow network, or times a paged view of rows |
| A top N is not recomputed in SQL, and is no roll-up under retention | No, since no seed had one before | Its columns beyond the model's are unchecked |
| The purge check excuses a roll-up with `PREVIOUS` that keeps an erased predecessor's note | Only in seeds with such a view, and only once its input has expired | A limit that [the reference](../docs/reference/joins.md) states |
| `UnevenLeaders.LetAMovedMerger...` spares the victim's replicas | **It tests an easier case**, with tighter limits | No regression: the old test, with its 30 s, was run unchanged and passes. A stalled successor's finals are [up to 18 s late](small-seals.md), and that test is now back beside the new one, as `...EvenIfItIsAmongTheSlow` |
| The withdrawn revision's rows are three times as large | No. At the old size the window is now revised, so nothing needs withdrawing | Nothing. See the times below |
| `LargeViews` expects seldom revisions of a paged window, and not none | No. It now also compares that window's rows with the model | Nothing |
| `LaggingShard` sets `few_shards`, 80 machines have 32 shards, and some errors have new texts or are gone | No. They follow intended changes | Nothing |
| The fault run's grid, the LSM model and the simulation draw more | No. Without a `reach` the models reckon as before | Old seeds run other schedules |

The planted patches that were moved with their code were not run for this reading.

## How soon an erased key leaves an open window

The manual allows [10 to 20 s](../docs/internals/views.md), and promise 3 allows 60 s. The host was busy.

| window | the subscriber lost the key after | by |
|---|---|---|
| The test's old size, erased just after the load, as the test does | 0.2 s, in three runs | A revision |
| The old size, erased just after a revision in pages | 18.3 s | A revision |
| 400,000 short rows, likewise | 18.1 s | A revision |
| The test's new size | 20.7 s | A withdrawal |

So 10 s is not a bound at either size. No test erases a key from a window that is revised in pages, other than the simulation's seeds with tiny ones.

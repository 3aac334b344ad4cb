# Layout 8 runs beside 0.5.1 alone

**Problem.** Release 0.5.1 could run beside 0.5.0, and 42 places in 28 files compared `active_layout()` with 7 for that. Six known issues existed only in that state, three of them wrong answers.
One constant, `kLayout`, named both the oldest layout that a cluster can run in and the layout of bytes that name none, so the first could not rise.

## Options

| option | verdict |
|---|---|
| Keep the branches, so that 0.5.0 upgrades node by node to every later release | Rejected. Each release would double the states to test, and the old state's bugs would never end |
| Make 0.5.0 go through 0.5.1 | Rejected. Data of any release must open in every later one |
| Run only in layout 7 or 8, and raise an older catalog to 7 when its stopped cluster starts | Chosen |

The constant became `kUnmarkedLayout` (6) and `kOldestLayout` (7). Raising a catalog is one function, `catalog::raise_layout()`, for `--finalize` and for the conversion alike.
A backup's catalog is not raised, since its layout tells the restore what the backup lacks.

A message is refused by the newest layout that its sender reads, and not by the one that it is written in. A command of 0.5.1 writes layout 6 until it has fetched the catalog.

From now on a new feature is refused at its statement, by `refuse_until_finalized()`. A few fixes cannot work beside a node of 0.5.1, and `is_finalized()` gates them.

## The tests keep 0.5.0

About ten tests check that states which only 0.5.0 makes are healed, such as an erasure's rule that it dated wrongly. Stored archives would save its build, which takes about 4,000 CPU-seconds.
But those states depend on the date and on retention's progress, so for now `./dev` builds both releases. The tests of a cluster that mixes 0.5.0 with a later release were deleted.

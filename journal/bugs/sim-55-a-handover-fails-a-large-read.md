# A leader's handover failed the read of a large window

- **Found by** the simulation, in seed 20197 on `9625c021`, while nodes were drained and no fault struck.
- **How it showed.** A `SELECT` on a view of rows failed with `57P03`: "a window of view "v1" changed while it was read".
- **Cause.** The window was too large for memory, so it was being computed to disk from pinned snapshots. Two of its partitions changed leaders meanwhile, and their pins were lost. Other recomputations start again then, but this one passed the error on.
- **Fix.** It is tried up to four times, since no row has been given yet.
- **Test.** That seed takes the same steps up to the error, and passes. There is no scripted test.

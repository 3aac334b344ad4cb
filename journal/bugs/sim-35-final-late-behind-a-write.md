# The check called a final late while a write on a deaf node held the watermark

- **Found by** the simulation, in seed 104855 on `a52d10f2`, a mild run. The check was wrong, and the product right.
- **How it showed.** The feed stated 100 at 55.05 s, and that window had no final 5 s later. The watermark was 98.9 all that time.
- **Cause.** The feed began a write at 54.55 s, through a node that could send but not hear. It then went on through another node. The first node kept telling the clock that the write was running, until its deadline at 59.41 s, and the watermark waits for such a write. It passed at 60.49 s, with the final at the same moment. The promised 5 s run from the watermark's passing, but the check counted them from the stated progress.
- **Fix.** When an overtaken write of a feed ends on a deaf node, the progress that was stated while it ran counts from then. That is at most 5 s later. Every other final is timed as before, also behind a write on a node that is paused, mute or isolated.
- **Rejected.** Counting from the watermark that subscribers are told, or excusing any time at which they are told of a write, would let a hold that never ends go unnoticed.
- **Test.** On that commit the seed keeps its schedule, and passes.

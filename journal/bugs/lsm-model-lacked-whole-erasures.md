# The tree's model did not know whole erasures

- **Found by** CI: `Tree.AgreesWithAMapThroughCrashes` failed at seed 56.
- **How it showed.** The tree called a deleted key absent, and the model expected its tombstone.
- **Cause.** An erasure without `before` now also sweeps the key's tombstones of later times, since they would keep the key in a file. The model makes such a rule by chance, about once in 300, and still expected every deletion to be remembered.
- **Fix.** The model knows that rule. For a deletion from before such an erasure it demands that the version is forgotten at once, and lets the tombstone go. Every other check, the seeds and their draws are as they were.
- **Test.** That one, and `Tree.ForgetsTheDeletionsOfAWhollyErasedKey`, in which all erasures are whole and both states must be reached.

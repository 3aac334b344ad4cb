# An erased key stayed in provisional rows for 7 s

- **Found by** erasing keys on three real nodes while four views were followed. No release had it.
- **How it showed.** One erasure by itself left the rows in place for 6.9 s, and they were still shown when a `VACUUM` had returned after 4 s.
- **Cause.** While an erasure awaits its restatement, `last_erasure()` gives the restatement before. The merger took that for a new erasure, and revised from a snapshot up to 250 ms old, which could still have the rows. The real number then had to wait for the pause between such revisions.
- **Fix.** The merger waits for the erasure's own restatement, or for 3 s if further erasures keep putting that off. An erasure now also costs one revision, where it cost two.
- **Test.** `ErasedRevisions.AnErasureThatComesAloneIsRevisedAtOnce`.

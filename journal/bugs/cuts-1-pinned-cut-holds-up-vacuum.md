# cuts-1: a pinned cut kept an erased key's files for a minute

**Found by** a model tester who read [named cuts](../named-cuts.md), before any release had them. With a view of 5 s, one of a minute and a resting watermark, `VACUUM` after an erasure took 63 s, where it had taken 3. After `DROP TABLE`, the key stayed in the trash for 62 s.

**Cause.** A leader let a cut go once every set had sealed that far. The longer view has no edge there, so the cut stayed for its whole minute.

**Fix.** A set needs no cut before its own next edge. A cut also goes once its table is gone, or no merger has asked for its partition for 15 s. The two cases then took 4.6 and 3.7 s.
During a `VACUUM` a cut lasts 10 s at most. At first that held only for cuts from before its sweep, and a dropped view still made it wait a minute for a later one.

**Test.** `tests/erasure/test_pinned_cuts.py`. Its cases of a dropped table and a dropped view were seen to fail without the fix.

# keeper-4: a new lake ran above or below a dropped one, and readers saw records twice

A model tester found it, in 2 of 2 runs of each form.

**Cause.** The sender looked at the first 1,000 objects of its location, which in a large former lake are all marks under `_begun/`. It never looked above its location.

**Fix.** Such a mark counts as another lake's, and the sender looks for `_publication.json` in each folder above. A folder that its keys cannot read is passed over, since keys are often good for one prefix.

**Test.** `test_no_lake_begins_above_or_below_a_former_one` in `tests/publications/test_lake_archives.py`.

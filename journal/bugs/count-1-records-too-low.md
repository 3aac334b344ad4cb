# The count of records is low if one expires just as it is hidden

- **Found by** the project's own list of known issues.
- **How it shows.** `records` in `millrace.tables` is slightly low until the tree has no tombstones. `count(*)` is right.
- **Cause.** The row is subtracted both for its expiry and for its tombstone.
- **Fix.** The manual and the console call it an estimate, as PostgreSQL does `reltuples`. It already lagged retention by a bucket. Special cases for each race were [built and removed](../hiding-corrected-rows.md).
- **Test.** `Count.IsOffOnlyByARowThatExpiresJustAsItIsHidden` bounds the error.

# Finals had a part of one meter's erasure

- **Found by** a model tester that had not written the code.
- **How it showed.** A subscriber of history got 59 finals in which an erased meter had 59, 58 and so on, where only 60 or no row ever held.
- **Cause.** A recomputation keeps its panes from one chunk to the next, and a convoy puts a pull together from several scans. Neither noticed a change of records in between.
- **Fix.** Leaders tell each partition's count of changes with every reader's pull. If the counts differ, one survey says whether records of that time were replaced or deleted, and the chunk is then read again at a pinned moment. Starting over at any change would have taken convoys apart during every load of history.
- **What is left.** A view on a view reads its source's windows one after another, and can still join some from before such a change with some from after it, until it is restated.
- **Test.** `test_a_final_from_the_records_has_all_of_a_keys_erasure_or_none`.

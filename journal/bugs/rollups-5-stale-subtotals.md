# A final had an erased customer that a read lacked

- **Found by** a model, testing 0.5.0.
- **How it showed.** A subscriber of a total on top of a roll-up got the erased customer in the next final.
- **Cause.** Subtotals followed only changes of records, and those had expired.
- **Fix.** They follow `erased_windows` too, and `erase` returns only once that has its restatement.
- **Cost.** Those subtotals are added up again.
- **Test.** test_an_open_window_on_top_forgets_what_it_had_added_up.

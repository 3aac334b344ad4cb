# The console buried an exact name, and guessed the ends of empty months (screen-9 and screen-10)

- **Found by** a model tester that had not written the code.
- **How it showed.** The view `voltage` was not among the first 100 hits for its name. Empty months had labels that are no window's end.
- **Cause.** Hits were sorted as the whole list is. The page added the view's slide to the last window's end, though months differ in length.
- **Fix.** An exact name comes first. An empty slot has no label where windows are months, or do not divide the gap evenly.
- **Tests.** `test_the_view_of_just_that_name_is_found_first` and `test_an_empty_month_is_not_labelled_with_a_guess`.

# A window without records lost the next customer's share

- **Found by** a model, testing 0.5.0.
- **How it showed.** `erase` with `before` at noon removed the day's row, which was all that was left of the afternoon.
- **Cause.** A row cannot be divided, and the rule took it whole.
- **Fix.** The call is refused before it erases anything, if one of its keys has a row there. The error names the window's edges.
- **Cost.** The user must choose an edge. Until an upgrade is finalized, it is refused even if no key has a row there.
- **Test.** test_without_records_a_cut_window_is_computed_from_a_finer_one_or_the_call_is_refused.

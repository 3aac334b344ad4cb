# Over HTTP, an error in a block hid its `UPDATE`

- **Found by** a model, testing the fixes for 0.5.1.
- **How it showed.** `BEGIN; UPDATE ...; SELECT 1 / 0; COMMIT` gave `22012`, and the records stayed changed.
- **Cause.** In a block, telling what stays is left to `ROLLBACK`. An HTTP session ends without one.
- **Fix.** There the error itself becomes `40003`.
- **Cost.** None.
- **Test.** `test_an_error_over_http_hides_no_update`, seen to fail without the fix.

# A restore forgot that a dimension's change had restated a window

- **Found by** a model, testing real nodes.
- **How it showed.** The window read as `final` after the restore.
- **Cause.** The history of changes kept the dimension's former id.
- **Fix.** The restore gives it the new one.
- **Test.** `test_so_do_those_that_a_dimension_has_restated`.

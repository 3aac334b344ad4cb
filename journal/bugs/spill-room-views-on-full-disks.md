# Reads of a view failed with under 1 GiB free

- **Found by** a model, testing the fixes.
- **How it showed.** With 900 MiB free and `--memory 256MiB`, three cursors rested in a window of 100,000 rows. Every further read of the view failed with `53100`. 0.5.0 answered.
- **Cause.** Once windows took a thirty-second of the memory, further ones had to wait on disk.
- **Fix.** A window that the disk refuses stays in memory, and is charged to its query. So a read fails only once the memory for queries is full too, with `53200`.
- **Test.** `test_a_view_is_read_beside_cursors_that_rest_in_it`.

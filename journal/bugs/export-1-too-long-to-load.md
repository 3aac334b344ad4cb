# The export of a record near 1 MiB can be too long to load (open)

- **Found by** a model, testing the fixes.
- **How it shows.** A line of 800 kB with a compact array is loaded into `jsonb`. `COPY TO` prints it in 1.2 MB, with a space after each comma, and `COPY FROM` refuses that. Nothing is lost, and backups are not affected.
  Numbers such as `1e-7` are written out in `jsonb`. A loaded record that passes 1 MiB by that also refuses an `UPDATE` that lengthens it, with `54000`.
- **Cause.** Loads limit a record's text, and an export's text can be several times its values: by those spaces, doubled quotes and escapes.
- **Fix.** None yet. Readers would have to take longer lines and limit the values instead. Their memory is reserved by the longest line, so that needs new budgets for every way in.
  Printing `jsonb` compactly in such rows was weighed. It would pass the test, but leave doubled quotes and escapes as they are.
- **Test.** `test_the_export_of_a_large_record_loads_again` is expected to fail.

# The export of a record near 1 MiB can be too long to load

- **Found by** a model, testing the fixes.
- **How it shows.** A line of 800 kB with a compact array is loaded into `jsonb`. `COPY TO` prints it in 1.2 MB, with a space after each comma, and `COPY FROM` refuses that. Nothing is lost, and backups are not affected.
  Numbers such as `1e-7` are written out in `jsonb`. A loaded record that passes 1 MiB by that also refuses an `UPDATE` that lengthens it, with `54000`.
- **Cause.** Loads limit a record's text, and an export's text can be several times its values: by those spaces, doubled quotes and escapes.
- **Fix.** Loads limit a record's values to 1 MiB, as SQL does, and its text to 8 MiB. An export needs at most six bytes for each byte of a value. Only a record with over 128 KiB of text is measured.
  A record reserves 4 MiB as before, and asks for 32 MiB once its text passes 1 MiB. Reserving that at once would have let an eighth as many long records in.
- **Not chosen.** Printing `jsonb` compactly in such rows would leave doubled quotes and escapes as they are.
- **Cost.** A record whose values pass 1 MiB only because its numbers are written out is now invalid. One that an earlier release stored with larger values still cannot be loaded again.
- **Test.** `test_the_export_of_a_large_record_loads_again`, which fails on 0.5.1.

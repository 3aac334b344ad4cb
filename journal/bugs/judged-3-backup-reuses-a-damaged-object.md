# A backup reused a damaged object

- **Found by** a model, judging the known issues of 0.5.1 again.
- **How it showed.** One bit of a component in the location was flipped. The next backup with `--keep 1` succeeded, removed the older one, and could not be restored.
- **Cause.** A component counted as stored if objects of its names and sizes were listed.
- **Fix.** A backup reads back each piece that it would reuse, and writes the damaged ones again. Before it mends a file whose last piece stands, it reads its own copy to the end, so that a damaged replica cannot fill the gap.
- **Cost.** Each backup reads all that it shares, at the pace of its writes.
- **Test.** test_a_backup_inherits_no_damage_to_the_records.

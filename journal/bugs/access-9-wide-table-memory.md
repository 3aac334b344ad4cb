# An insert into a table of 1,600 columns took eight times the memory

- **Found by** a model tester of access.
- **How it showed.** Writing two of the columns took a node past 2 GiB of 256 MiB.
- **Cause.** Every size was a count of rows: an operator's chunk, a chunk in memory, the frames that wait, a flush and a merge. Strays were unpacked all at once.
- **Fix.** Each of them follows the width of a row, and strays are read a chunk of one column at a time. The first try left 400 MiB, because a flush
  holds something for each column of each short block, and a slice's strays all joined its first part.
- **Cost.** Very wide tables flush smaller components, and merge fewer at once.
- **Test.** `test_an_insert_into_a_wide_table`.

# parquet-1: files that were joined loaded as the first alone

`cat a.parquet b.parquet | millrace feed`, and the same by `COPY`, HTTP or `zcat`, reported success and saved only the rows of `a`. The last footer's offsets count from the start of its own file, so they pointed into the first.
Files of one shape fit each other, and an empty last file fits any. Others were called damaged, perhaps after some rows were saved.

| option | verdict |
|---|---|
| Refuse any bytes between the pages and the footer | Page indexes and Bloom filters lie there, and a footer need not give a filter's length |
| Look for an end's magic followed by a start's | It misses a cut file to which a second try was appended |
| Load every part | No other reader does, and a cut part would still have to be noticed |
| **Look for a file's start, as far into the input as there are such bytes** | Chosen. The last file must begin there. A sound file costs a read as long as its indexes |

A start is the magic and three bytes of Thrift. The magic with one byte would not do: a text that ends in `PAR1` may be followed by a length of 21.
A sound file that has an uncompressed Parquet file as one of its first values may be refused too.

The test is `test_files_that_were_joined_are_refused` in `tests/ingest/test_parquet.py`.

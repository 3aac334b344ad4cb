# Under `allow_incomplete`, a view on a view took minutes

- **Found by** a model, testing 0.5.0.
- **How it showed.** With one partition down and 6,720 records, the lowest view took 4 s, the next 39 s and the third 82 s.
- **Cause.** Each stretch of a source's windows had a new reader, which waited for that partition again.
- **Fix.** A reader tells those of its source which partitions it has given up.
- **Cost.** A partition that returns during the read stays left out, as for any other view.
- **Test.** `test_a_long_incomplete_read_waits_for_a_partition_once`.

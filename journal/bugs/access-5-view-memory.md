# A reader's views took nodes to three times their memory

- **Found by** a model tester of access.
- **How it showed.** Twelve long computed keys, or twelve views of `repeat('x', 16000000)`, took 1,536 MiB of 512, and again after each restart.
- **Cause.** A scan computed all keys of a batch, and was charged only after up to 512 batches. Long constants were folded into the stored plan.
- **Fix.** A scan cuts its batches by the strings that its views compute, and is charged after each part, or after 24 MiB of groups. A call whose result is long is not folded.
  Charging after every 8 MiB suspended a large view that fits, so it was not kept.
- **Cost.** As for the same fault in queries. A view that an older release stored keeps its folded constants until it is replaced.
- **Test.** `test_a_view_with_long_computed_keys`.

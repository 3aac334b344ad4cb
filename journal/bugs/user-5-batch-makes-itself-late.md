# One executemany made its own rows late

- **Found by** a model tester acting as a user.
- **How it showed.** Of 96,000 rows sorted by meter, a few hundred were saved.
- **Cause.** Each piece of the batch was a request, whose median moved the watermark before the next.
- **Fix.** A transaction or a driver's batch holds the watermark from its first write to its end.
- **Cost.** A transaction that has written and is left open delays finals, for up to feed_timeout.
- **Test.** test_a_batch_holds_the_watermark_until_it_ends.

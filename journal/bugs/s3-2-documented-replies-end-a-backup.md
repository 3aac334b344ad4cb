# A redirect or a broken list ended a backup

- **Found by** a model, comparing the S3 client with Amazon's documents.
- **How it showed.** One `307`, or one `200` with broken XML, failed the command. Amazon documents both.
- **Cause.** Neither counted as a failure that may pass.
- **Fix.** A `307` is followed up to five times, with a new signature, and never from TLS to plain HTTP. A list that does not parse is asked for again.
- **Cost.** None.
- **Test.** test_a_bucket_that_redirects_and_breaks_its_lists.

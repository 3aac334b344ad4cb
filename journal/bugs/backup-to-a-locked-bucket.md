# A bucket with Object Lock took no backup

- **Found by** a model, reading 0.5.0.
- **How it showed.** It was not run against Amazon. Other tools' users report that S3 refuses such an upload with status 400 (kopia's issue 711).
- **Cause.** Uploads had no `Content-MD5`.
- **Fix.** Each has one. Stores other than Amazon's know that header better than the newer checksums.
- **Cost.** An MD5 of each object, off the event loop.
- **Test.** test_a_bucket_with_object_lock_takes_a_backup, against the stand-in.

# `--keep` left erased keys in a bucket with versioning

- **Found by** a model, comparing the S3 client with Amazon's documents.
- **How it showed.** `--keep` said that it had deleted the files, and their noncurrent versions still had an erased key.
- **Cause.** In such a bucket a `DELETE` only adds a marker.
- **Fix.** Once an answer shows that the bucket keeps versions, `--keep` lists those, and deletes each version of a file that no backup needs. That also finds what an interrupted run or an earlier release has left, which deleting the versions after each marker would not. The versions of needed files stay, so versioning still guards against mistakes. If a version is locked, the others go and the command fails.
- **Cost.** Two more permissions, and a list for each deleted object, only in such a bucket.
- **Test.** test_keep_leaves_no_version_of_what_it_deletes, and test_minio with versioning.

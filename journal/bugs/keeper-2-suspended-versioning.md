# keeper-2: an erasure was `purged` while a bucket with suspended versioning had the key

A model tester found it on MinIO, every time. A lake's file was rewritten, and its earlier version stayed.

**Cause.** Earlier versions were removed only if the answer to the `PUT` had a version id, which MinIO leaves out once versioning is suspended.

**Fix.** They are removed once any answer of the bucket has had a version id, as that of the file's predecessor has. The new version's id is then `null`. `backup --keep` already goes by any answer.

**Test.** `test_earlier_versions_go_though_versioning_is_suspended` in `tests/publications/test_lake_archives.py`. Amazon's S3 was not tried.

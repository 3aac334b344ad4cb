# Credentials that expired ended a backup

- **Found by** a model, comparing the S3 client with Amazon's documents.
- **How it showed.** Once a temporary token had expired, the backup or restore failed with `ExpiredToken`.
- **Cause.** Credentials came only from the environment, which cannot change.
- **Fix.** `MILLRACE_S3_CREDENTIALS_COMMAND` prints them as AWS's `credential_process` does. The command runs it again before they expire, or when they are refused, and asks a node that was refused again with the new ones.
  Asking the instance's metadata or STS directly was rejected. It would be one client for each way to get credentials, and would contact an address that nobody had named.
- **Cost.** A partition whose copy is interrupted reads back what it had written. A restore fetches that partition again.
- **Test.** test_credentials_that_expire_are_renewed.

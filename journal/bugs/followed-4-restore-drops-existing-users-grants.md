# A restore dropped the grants and ownership of users who still existed

- **Found by** a model, testing real nodes.
- **How it showed.** Dropped tables and a schema were restored into their own cluster. Feeders, roles and owners all got `42501`, and the restore said nothing.
- **Cause.** The catalog skipped a user whose name existed, even if it was the same user.
- **Fix.** A user of the same incarnation regains the rights on what the restore has made. Rights on the whole cluster and on older schemas stay as they are, since those may have been revoked. The restore names the users whom it leaves out: namesakes, and all before finalizing.
- **Test.** `test_users_regain_their_rights_on_what_is_restored_and_on_nothing_else`.

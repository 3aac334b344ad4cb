# A restore let a provider vouch for another's users

**Found by** a tester who had not written the code, before any release had single sign-on, by reading the rules of a restore.

**How it showed.** There were two ways.

- A cluster without settings had its administrator `boss` in `oidc_login`. It took the backup's provider, because the backup had a `boss` too, who was not even a member. That provider's token for `boss` was then an administrator's login.
- A restored user stayed out of `oidc_login` under other settings, but joined a role that is its member.

**Fix.** A member is the cluster's own unless it is the very same user in the backup, and a member there. Under other settings, a restored user joins no role that leads to `oidc_login`.

**Test.** `test_a_restore_lets_no_provider_vouch_for_anothers_users`.

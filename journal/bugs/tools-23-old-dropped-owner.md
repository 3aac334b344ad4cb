# A grant outlived a view's owner who was dropped before the upgrade

- **Found by** a model tester of the operator's tools.
- **How it showed.** Under 0.3.0 a plain view's owner was dropped. After the upgrade, those who had a grant on the view still read it.
- **Cause.** 0.3.0 kept no trace of a dropped owner, so the view is stored exactly as one that an administrator made.
- **Fix.** None is possible, short of ending every grant on every administrator's view. The changelog says what to look for.
- **Cost.** None.
- **Test.** Expected to fail: test_a_grant_ends_with_an_owner_that_0_3_dropped, on data that 0.3.0 stored.
- **Since 0.5.0** it is mended: see [what cannot be confirmed](../what-cannot-be-confirmed.md).

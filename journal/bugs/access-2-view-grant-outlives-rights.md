# A grant on a view outlived the rights behind it

- **Found by** a model tester of access.
- **How it showed.** DROP USER of a view's owner, or a restore, gave back what REVOKE had stopped. A user with admin on a view pointed it at a table, and read
  on after losing that.
- **Cause.** Only users with the owner's bit were checked, and a view with none passed for an administrator's.
- **Fix.** A view lists its authors: an owner who was dropped or whom a restore passed over, and whoever replaced it without owning it. Its grants hold while
  they all exist and may read what it reads. A view whose owner 0.3.0 dropped cannot be told from an administrator's.
- **Cost.** A field of both kinds of view in layout 3. After DROP USER, an administrator must replace that user's plain views for their grants to work.
- **Test.** The first three tests of RevocationTest, and test_no_route_outlasts_a_revoke.

# A commit acted on a namesake

- **Found by** a model, testing transactions. 0.5.0 has it too.
- **How it showed.** After `BEGIN; GRANT admin TO bob`, another session dropped bob and made another. The commit made that one an administrator. Publications and subscriptions went the same way.
- **Cause.** These steps hold a name and no id.
- **Fix.** The transaction remembers what each name stood for, and compares that whenever it takes up a newer catalog. No format changes. A drop and a creation that both overlap the `COMMIT` itself are not seen, as with a statement that commits alone.
- **Test.** `tests/access/test_namesakes.py`, seen to fail without the fix.

# An INSERT of literals stored records of over 1 MiB

- **Found by** a model, testing the fix of sizes-1.
- **How it showed.** A literal of 7 MB was stored.
- **Cause.** Such a statement takes the path of `COPY`, whose limit is in the readers of files.
- **Fix.** That path checks the sizes too, and leaves a statement that passes them to the ordinary one, which refuses it.
- **Test.** `tests/sql/test_record_sizes.py`, seen to fail without the fix.

# SQL stored records of over 1 MiB

- **Found by** a model, testing 0.5.0.
- **How it showed.** `INSERT` and `UPDATE` stored records that no load accepts, so their export could not be loaded again.
- **Cause.** Only the readers of loads and Kafka's transforms checked the size.
- **Fix.** Statements share the transforms' check. A larger record that is stored may still be changed, if it does not grow.
- **Cost.** A program that stored such records now gets `54000`. An `INSERT` adds up the lengths of each row's strings.
- **Test.** `tests/sql/test_record_sizes.py`, seen to fail without the fix.

# A table with a long name hid its records set aside

- **Found by** a model tester of the clients
- **How it showed.** With a name of 58 to 62 bytes `<table>_aside` was not found, and with 63 it read the table itself.
- **Cause.** The parser cuts names to 63 bytes, as in PostgreSQL.
- **Fix.** A name of 63 bytes that ends in the beginning of `_aside` finds the table. A new stream table cannot have a name of 63 bytes, since then nothing is left to tell the two apart. One that was stored earlier keeps its name, and the fault with it.
- **Cost.** One byte of a name.
- **Test.** `test_a_table_with_a_long_name_shows_its_records_set_aside`, which was seen to fail first.

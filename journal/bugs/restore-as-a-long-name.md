# `restore --as` took a name that left no room for `_aside`

- **Found by** a model, reading 0.5.0.
- **How it showed.** With 63 bytes, the name of the records set aside was cut to the table's own.
- **Cause.** It checked only SQL's limit.
- **Fix.** A stream table's new name has at most 57 bytes.
- **Cost.** None.
- **Test.** test_a_new_name_leaves_room_for_that_of_the_records_set_aside.

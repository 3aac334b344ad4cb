# Windows that retention had cut into came as empty finals

- **Found by** a model tester who had not written the code.
- **How it showed.** A new view waited for its first whole window. After one late record, each window that closed came as a final without rows, though it had records.
- **Cause.** A quiet view's subscriber gets its last closed window as an empty message, to keep its cursor fresh. That took a window without a message for one without rows. The late record's `changed` gave the subscriber its first cursor, and so set this off.
- **Fix.** No cursor is renewed with a window that was already cut when the subscription began. Its cursor says that it has no claim to those, so it needs no renewal.
- **Tests.** `test_a_window_that_is_cut_never_comes_as_an_empty_final`.

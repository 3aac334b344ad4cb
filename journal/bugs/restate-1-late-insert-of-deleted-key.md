# `CALL restate` made a late `INSERT` of a deleted key a `conflict`

- **Found by** a model, testing 0.5.0.
- **How it showed.** The call succeeded, and the record was not saved.
- **Cause.** It sent late records as a feed does, which revives nothing.
- **Fix.** It revives a key if the record was set aside after the key's last deletion, which the aside table shows. Reviving all would undo a later `DELETE`. A mark on the row would not have served those that 0.5.0 set aside.
- **Cost.** A chunk of late records that meets a deleted key reads the aside table once more.
- **Test.** `test_restate_saves_a_late_insert_that_followed_the_deletion`, seen to fail on 0.5.0.

# A retry was a conflict with its own first try, once a dropped column's name was used again (partly open)

- **Found by** a tester who dropped and added a column during failovers. Of 139,000 records that were each sent once, 12 were stored and also reported as conflicts.
- **Cause.** The first try stored the value in the old column, and its answer was lost. The retry met the new epoch, so the sender moved the value to the new column of that name. The stored record has NULL there. A unit test with that order of events gives the conflict.
- **Fix.** Such a retry is not sent if its row has a value for the new column and its partition is in doubt. The load fails with `57P03`, as it does for other values that it cannot move. Other retries go on as before.
- **Rejected.**
  - Keeping the first try's columns. A load can begin after the `ADD COLUMN` on a node that has not heard of it. If that try is refused and the refusal is lost, the retry would be acknowledged without the new column's value.
  - Calling it a duplicate if the hidden value is equal. [That tells the sender](../drop-column.md#a-field-that-still-arrives) that the table has a value which it does not show.
- **Still open,** as `reused-name`. A new request cannot tell that it repeats one from before the new column. So a Kafka message that is read again is set aside as a conflict, and so is a record that its sender sends again, also after that `57P03`. The stored record is not changed, and counts once. For Kafka, a fix could record the offsets at which the name changed its meaning, as is done for a new transform.
- **Considered later, and not built.** A closed pass already notes how many columns the table had, so its messages could be read without the newer column. That would make the test pass, since it drops the subscription first. But a reader that fails leaves its pass open across the `ADD COLUMN`, which is the case that matters. So that statement would have to pause each subscription and close its passes, as a new zone does, and other senders would gain nothing.
- **Tests.** `ADroppedColumn.ARetryIsNoConflictWithItsOwnFirstTryOnceANewColumnHasTheName`. `test_a_message_that_is_read_again_is_no_conflict_once_a_name_is_used_again` is expected to fail.

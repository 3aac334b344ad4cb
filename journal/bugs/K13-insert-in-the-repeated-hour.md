# INSERT made one key of the repeated hour's two readings

**Found by** a model's review of the code.

**How it showed.** With a session's zone, both readings at 02:30 took the later time, so one was a duplicate or a conflict. A time that was skipped in spring took the key of the reading an hour later.

**Cause.** PostgreSQL's choice was followed, though a stream table's record cannot be corrected.

**Fix.** `INSERT` into a stream table refuses both kinds, in literals, casts and parameters of `VALUES`, and in local timestamps that a query gives. Its rows cannot place each other, since a driver may cut a batch anywhere.

In a load, a timestamp other than the event time took the later pass too. Refusing all would stop every ordinary export with such a column on that night, and taking the pass nearest to the
event time is wrong for hourly intervals. So a load notes how far the column is from the event time in its clear rows, and takes the one pass that fits. Otherwise the row is invalid. An open field
has no such neighbours when it is restated, and stays in the open column.

**Cost.** Such a time needs its offset in an `INSERT`, and in a load if it keeps no distance from the event time, as a time of export does.

**Tests.** `test_insert_refuses_a_local_time_that_comes_twice_or_never`, `RepeatedHour.AnotherTime*`, and two that failed before:
`test_another_timestamp_in_the_repeated_hour_is_right_or_refused` and `test_an_open_field_in_the_repeated_hour_is_not_restated_by_a_guess`.

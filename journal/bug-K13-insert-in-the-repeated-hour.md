# INSERT made one key of the repeated hour's two readings

**Found by** a model's review of the code.

**How it showed.** With a session's zone, both readings at 02:30 took the later time, so one was a duplicate or a conflict. A time that was skipped in spring took the key of the reading an hour later.

**Cause.** PostgreSQL's choice was followed, though a stream table's record cannot be corrected.

**Fix.** `INSERT` into a stream table refuses both kinds, in literals, casts and parameters of `VALUES`, and in local timestamps that a query gives. Its rows cannot place each other, since a driver may cut a batch anywhere.

**Still open:** in a load, a timestamp other than the event time takes the later pass. Refusing it would stop every ordinary export with such a column on that night, and its row's event time does not prove its pass.

**Cost.** Such a time needs its offset.

**Tests.** `test_insert_refuses_a_local_time_that_comes_twice_or_never`; `test_another_timestamp_in_the_repeated_hour_is_right_or_refused` is expected to fail.

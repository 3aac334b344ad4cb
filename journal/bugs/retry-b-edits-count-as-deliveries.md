# retry-b-1 to retry-b-3: an `UPDATE` or `DELETE` counts as a delivery

**Open,** as edits-deliver and edits-hold. A model tester found them while trying [the change that made edits writes](../writes-are-known-first.md), which caused all three.

- While all feeds are silent, a `DELETE` each second, even of no row, runs their `feed_timeout` down. The first feed that returns closes the window, whose final names the other. Under `allowed_lateness = '0'` that one's backlog is refused as late.
- The same job switches `idle_advance` off.
- An open transaction that has deleted only history stops live finals, and so does a slow `DELETE` whose condition on the time is under a cast.

**Cause,** by reading. `begin_edits` begins an ordinary unnamed request, whose reports say `opens` and `active`, so `Watermark::hear_of_progress` notes a delivery. An edit also gives its transaction no typical time, so it is never judged a load of history.

**The fix to try.** Give edits a purpose of their own that holds and is named, but delivers nothing. It was not tried, since it shifts the simulation's schedules and came too late for a whole run of the tests. The change was kept, because without it a first final could have none of its readings and name nobody.

**Test.** `test_a_delete_of_no_row_does_not_keep_a_table_from_being_idle` is expected to fail. It passes on the program from before that change.

# An interval that ends as the clocks go back was stored an hour late

- **Found by** loading files with the ends of intervals, after the change to [stated passes](../stated-passes.md).
- **How it showed.** Some meters stamp the last interval of the first pass 03:00, a time that no clock showed then. Without `in_order` or an offset it was stored as the 03:00 of an hour later, and the true reading of that time was set aside as a conflict, or dropped as a duplicate.
  Under `in_order`, a request that had only that reading was stored late too.
- **Cause.** By its own text, 03:00 is not in the hour that comes twice.
- **Fix.** The hour includes its end, to the microsecond, by every way in. `first` and `second` take 03:00 as the clocks show it, so loads that stated a pass are read as before. `first_ends` is new, and takes it for the end of the first pass.
  `in_order` takes a lone 03:00 for the later one only if the input goes on beyond it, or another series shows that the times are no ends.
- **Cost.** A load that states nothing loses nine readings of a quarter-hourly meter to the aside table, where it lost eight. One that has 03:00 and nothing else of the hour, such as daily readings at that time, now needs `repeated_hour=second` once a year.
  Where the clocks go back at midnight, as in Santiago, that time is 00:00. A date without a time is never refused.

| option | why not |
|---|---|
| An option that says that times are ends, and no change without it | Whoever does not know of it still gets the wrong answer |
| Go by the time of arrival | A replay or a backlog would be placed differently from the live message |
| Take 03:00 for the later one if its meter has no other row in the hour | A live meter sends each reading by itself, and an outage looks like a sparse series |
| Refuse 03:00 under `first` too | An export with 24 hours to each day has the true 03:00, and would have no remedy |

- **What is believed.** `first` on the ends of intervals is a false statement, like a wrong zone, and its 03:00 is stored an hour late. The refusal that leads a user to the option names `first_ends`.
- **Tests.** `RepeatedHour.ItsEndIsNeverTakenForTheSecondPassUnasked`, `test_the_end_of_the_first_pass_is_not_taken_for_that_of_the_second`, and `ingest/test_table_zone.py` for each way in.

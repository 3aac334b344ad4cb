# A parameter after `*` is taken for the event time

- **Found by** a model tester of the fix of [close-3](close-3-parameters-after-a-star.md), which caused it.
- **How it showed.** A row that came twice in one batch was refused, where another column's local time equalled its event time in a repeated hour. A time on the right of `EXCEPT` is checked too.
- **Cause.** Its place is not known before `*` is expanded.
- **Fix.** None. The refusal names its cause and loses nothing, and the fix that brought it ends a silent loss.
- **Cost.** None.
- **Test.** `test_another_time_after_a_star_is_not_watched`, an expected failure.

It was settled later: see [stated zones](../stated-zones.md).

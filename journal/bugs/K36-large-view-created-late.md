# A new view of 30M meters got its first final after 39 s (a limit)

- **Found by** a model's benchmark runs of 0.3.0 or earlier.
- **How it showed.** Other views' finals took 5.6 s meanwhile.
- **Cause.** That of [K38](K38-first-final-of-a-new-view.md), which shows that the first final cannot be quicker than a read of its records.
- **Fix.** None can bound it. Its records are now [read once](../delivery-of-large-results.md#a-new-view-with-a-group-for-every-meter), where they were read several times.
- **Cost.** None.
- **Test.** None. It is a [stated limit](../too-many-views.md#what-cannot-be-on-time).

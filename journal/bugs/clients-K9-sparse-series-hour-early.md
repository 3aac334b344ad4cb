# A series first seen in the second pass of the repeated hour was stored an hour early

**Found by** a model's review of the code, and repeated by a model tester of the clients.

**How it showed.** In a file in time order, a meter's only 02:30 came in the second pass, and was stored as the first.

**Cause, fix and cost.** As in [the repeated line](clients-12-repeated-line-in-the-hour.md): a series' first row in the hour was taken for the first pass. It is
placed by the order of the whole input, or refused.

**Tests.** `RepeatedHour.InTheOrderOfTimeOtherSeriesPlaceOneWithGaps` and `RepeatedHour.NoSubsetMovesAReading`.

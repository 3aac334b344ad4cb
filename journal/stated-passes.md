# The pass of the repeated hour is stated, not inferred

## The problem

Until 0.5.1, every load inferred from the order of its rows which pass of the autumn hour a local time was in. Seven bugs were mended in that inference, and two stayed open.
[A first pass that is sent twice](bugs/hours-5-first-pass-sent-twice.md) was stored as the second, and [one stray time](bugs/hours-8-stray-time-holds-up-a-replay.md) held up a Kafka partition. Even sound input cost a live feed two hours without finals, since its rows had to wait for later ones.

The proof that hours-5 had no fix assumed that the manual's promise to infer the pass must be kept. Without that promise the system can refuse. The invariant is now that **a stored time follows from its own row and from stated options.**

## Options

| option | why not |
|---|---|
| A better inference | Two inputs that are the same byte for byte need different answers |
| PostgreSQL's rule, which takes the second pass | The first pass's readings would all be an hour late, and the second's would be lost as duplicates or conflicts |
| Only offsets | Many exports have none, and their owners cannot edit a year of files |
| `in_order` as a simple rule: the first pass lasts until a meter's time steps back | It would have deleted about 450 more lines. But a file that begins in the second pass, or has a repeated line, would be stored wrongly, where the present checks refuse it. And files with both bounds of an interval could not be loaded |
| Refuse other timestamp columns that have no zone at all | They stay UTC, as in PostgreSQL. They are no part of the usual key, so no reading is lost by it |
| **Invalid by default, with `repeated_hour` as `first`, `second` or `in_order`** | Chosen |

`in_order` keeps the old inference, within one file or request. So `repeated_hour`, `held_records` and `other_times` stay, though the plan was to delete most of them, and now run only under that option.
A live pipe refuses it, which ends the wait for finals and deletes the rule for strays that went by the clock. `kafka/run.*` (174 lines) and the readers' holding back of offsets are gone.

At first 03:00 was not in the repeated hour, since no clock shows it twice. Refusing it would have set aside a sound reading of every meter. A file with the ends of intervals does have it twice, but its 02:00 is then refused first, with the remedies.
That was wrong for loads that go on after an invalid row, so [the hour now includes its end](bugs/hours-11-interval-that-ends-at-the-change.md).

## Reading such messages again

A Kafka message that was set aside must be recoverable by a transform and `REFRESH PUBLICATION`. Two cases needed more than [the passes](kafka-rules.md) gave.

- A message with a day's readings is only partly invalid, so it stayed with its old rule for ever. Making it invalid as a whole would have set aside 92 good readings for 8. Now a later rule takes it over if that gives the saved records the same keys.
- A message that 0.5.1 had placed by inference is now refused by its own rule, and would have gone on to a later rule with another zone. Marking the old passes would not do, since the pass that is open at the upgrade may stay open for years.
  So such a time goes on only to a rule that states a pass, and that [gives it the key of one of the two](bugs/hours-9-inferred-night-under-other-keys.md).

## Cost

By default a row in a zone now costs one comparison with the nearest change of the clocks, in place of the bookkeeping for each series. That was not timed.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Rows in order

- A series' rows in that hour are invalid if they have only one pass, a repeated line, or the newest first. So is a time that names another zone than the load's.
- The hour's end is the later time in a series that skips the hour, if the input goes on beyond it or shows that its times are no ends of intervals.
- Two hourly rows with one local time are taken in the order that they come. If the two lines are the same, they are invalid, unless other series with different values pass through the hour between them.
- Another timestamp column is placed only if it always repeats the event time, or is the other bound of the record's interval. The rows so far show a bound if in nine of ten it is as far from the event time as the rows of their series are from each other,
  or up to a second less if that step is round and at least four times as much. A time of receipt is invalid, since one record may have been delayed by an hour.
- Rows are held back until their series has left the hour, in a file without a name in `$TMPDIR` or where a node's queries spill. 900,000 series can be in the hour at once.

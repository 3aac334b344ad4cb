# A stray time in a past repeated hour holds up a replay from Kafka

- **Found by** a model, reading the code. 0.5.0 set every such time aside, and read on.
- **How it shows.** A partition replays January 2025, and one message says `2025-10-26 02:30:00` in Berlin. Nothing behind it is saved until the replay passes that hour, or has been at the log's end for five seconds. Nothing is lost.
- **Cause.** Only a row after the hour ends the wait. [The rule for strays](hours-6-stray-time-stops-a-pipe.md) goes by the clock, and so helps only with an hour that is yet to come.
- **Fix.** [Kafka infers no pass](../stated-passes.md), so nothing waits.
- **Not chosen.** Ending the wait at a much earlier row would let one meter's backlog cut a replay of the real night in two, and set that night's readings aside. Telling them apart needs a count of series, or a way to hold the stray alone while the offset stays behind it.
- **Test.** `test_a_time_in_a_repeated_hour_holds_up_no_replay`, which fails on 0.5.1.

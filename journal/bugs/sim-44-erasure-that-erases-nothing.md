# An erasure succeeded and erased nothing

**A wrong answer.** It needs a call of `erase` just as enough nodes come back to tell the time.

- **Found by** the simulation, in seed 300310 on `e8ee61ee`.
- **How it showed.** `CALL erase` with `before` succeeded at 33.3 s. At 58.9 s a query returned a row that it covers.
- **Cause.** A table's clock answers a command after a commit. It took the answer's `time` then, and its `confirmed_time` from the moment before the commit. The time had become known in between, so the answer paired a sure time with a confirmed time at the beginning of all time.
  `erase` took that for a leap of the clocks, and dated its rule so. That date marks a rule for rows set aside by their arrival, which covers no record.
  A time that was known and far too early would have misdated an erasure, a `VACUUM` or a backup in the same way.
- **Fix.** `ClockReplica::reading` computes `confirmed_time` and `set_back` from the very time that it gives. During an upgrade the clock's leader may still give the old pair, so `present_time` treats that as a time that is not known, and the caller is told to call again.
- **What it leaves.** An erasure that an earlier release dated so stays without effect. A new call has another date, and so is not taken for a repeat of it.
- **Wrong guesses.** The leader had just come back with an old disk, and its search found no row of the key. A dump showed that it had them all, and that the key and `before` were right.
- **Test.** `UnknownTime.AnAnswerThatKnowsTheTimeAtLastHasItConfirmedToo`. The refusal of an earlier release's answer has no test.

# An interrupted erasure undid a correction of a dimension

**A wrong answer.** It needs a change of leader in the middle of `erase` with `before`, and a correction of the erased key's row in force before the call is repeated.

- **Found by** seed 266 of 4660706d, where a final joined a row of `wiring` that had been deleted.
- **Cause.** A dimension's erasure took two log entries: the first copied the row in force to `before`, and the second had the rule. Only that leader kept the key's writes out in between.
  The partition moved after the first entry. The next leader acknowledged a `DELETE` of the original. The repeated call then found a row at `before`, and kept it, so the deleted value stayed in force for good. An `UPDATE` was lost in the same way.
- **A wrong guess** was that the model had missed an unanswered insert. Logging each entry of the dimension showed the copy at 11.14 s, the deletion at 11.38 s and the rule at 11.49 s.
- **Fix.** Both are one entry, which reuses layout 8's form for two parts. 0.5.1 cannot read that, so a cluster keeps the two entries, and the race, until its upgrade is finalized.
- **Rejected.** The repeated call could copy the row again if the one at `before` has the lowest version. A dimension without versions cannot tell that row from a user's.
- **Held by** `InterruptedErasures.TheRowThatStartsAgainHasEveryCorrectionThatWasMade`, which kills the leader after each entry in turn.
- **Since then** such a call is refused until layout 8, which `test_before_finalizing_it_asks_too` holds. See [the decision](../nothing-on-a-guess.md#before-finalizing).

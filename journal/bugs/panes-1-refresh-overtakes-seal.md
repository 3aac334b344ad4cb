# A refresh that overtook a seal made every leader read a pane again

- **Found by** the project's own test, which failed on some commits and passed on others.
- **How it showed.** `WorkOfAFault.AtTheBusiestMergerIsBounded` scanned 17,379 records after a cut, against a bound of 12,420.
- **Cause.** A refresh starts behind the range that its merger is sealing. If it reached a leader first, the leader forgot the panes before it, and the seal
  then read them from the records. No answer was wrong. The first guesses were the new detours and the seal's own reading; a trace of new cache entries showed
  neither.
- **Fix.** A leader keeps open panes that lie up to two panes before a refresh.
- **Cost.** None.
- **Test.** That test, which passes with this change alone on the commit where it failed (bdae4a5). `Faults.ARefreshThatOvertakesASealLeavesItNothingToReadAgain` forces the order.

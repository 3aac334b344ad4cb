# After a second loss of a table's clock, restatements' numbers were used again

- **Found by** a model tester of the core
- **How it showed.** `CALL restate` returned with 45 of 100 late records still aside, views could not be read, and finals stopped.
- **Cause.** A loss goes on from the time of day in seconds. More than one restatement a second since the first loss outran that, and partitions took the new
  numbers for done.
- **Fix.** A partition that reports a number beyond the running restatement shows that numbers were lost, and the unfinished ones are then raised past
  it. Limiting restatements to one a second would have slowed users for ever after a loss. A partition that is first heard after the loss was announced, and
  has exactly its number, is not noticed: it holds all that it should, and the next number is new to it.
- **Cost.** None. A `CALL restate` that waits just then may return before its work is done.
- **Test.** `TimekeeperTest.ALossGetsANumberThatNoPartitionHasLogged`, which was seen to fail first.

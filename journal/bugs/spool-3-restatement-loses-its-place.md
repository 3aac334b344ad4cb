# A restatement lost its place in the queue for history

- **Found by** a model tester of the fixes to the subscribers.
- **How it showed.** While twelve others read history, a live subscriber got no restated window for 40 s. One that had resumed got three finals.
- **Cause.** That of [spool-1](spool-1-restatement-never-arrives.md): being cancelled also ended its wait for a turn. And the time for finals ran out while they waited for theirs.
- **Fix.** The same. Finals that are read as history now have a whole turn before they give way.
- **Cost.** None.
- **Test.** That of spool-1 covers the cancelling, but none has the queue.

# One wide roll-up stopped the cluster again and again

- **Found by** a model tester.
- **How it showed.** After a roll-up with 1,200 sums was created, nodes stood still for 6 to 16 s at a time. Writes to another table were refused or took up to 15 s, and its finals stopped for up to 39 s.
- **Cause.** `show_states` compared every state with every output, and searched all states for each pair. It runs on the event loop, at `CREATE` and whenever a saver starts. Probably each stall moved the merger, whose successor then stalled too.
- **Fix.** Each output names the columns that it uses, so one pass over the outputs finds the states that they show. The saved columns are the same.
  In the tester's script, `CREATE` now takes 0.1 s and no node stands still. None of 302 writes was refused or took over 0.1 s.
- **Test.** `ShowStates.CopesWithVeryManySums`, whose 30,000 sums the old code would not finish.

# A transaction that made a table twice and wrote to it got 40001

- **Found by** a model tester of the clients.
- **How it showed.** `CREATE`, `DROP`, `CREATE` and `INSERT` in one transaction ended in "already exists", with the table saved and no other session at work.
- **Cause.** A write saves its table ahead of the other changes, and among those was the first `CREATE`.
- **Fix.** Before that, all changes are tried in their new order. If a name is then taken, the write gives `0A000` and says to commit first.
- **Cost.** None.
- **Test.** `CommitTest.AWriteToATableThatWasMadeTwiceIsRefusedBeforeAnythingIsSaved`, written with the fix. The failure was seen on real processes.

# Several `init` at once founded two clusters

- **Found by** a model tester of the operator's tools.
- **How it showed.** In 9 of 60 tries the three nodes belonged to different clusters.
- **Cause.** Each command enrolled all the nodes at once, and each node took the first that came.
- **Fix.** Every `init` enrols the node with the least name first, and goes on only if it got that one. A loser that has printed a password says that it does not
  count.
- **Cost.** One more round trip.
- **Test.** CatalogTest.OneOfSeveralInitsAtOnceWins.

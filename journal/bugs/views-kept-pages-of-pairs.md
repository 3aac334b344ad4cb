# A read of a large open window missed a new previous record

- **Found by** the simulation, once small windows could come in pages.
- **How it showed.** A view with `PREVIOUS` gave the rows of an earlier read for up to 30 s, though a predecessor had been saved in between.
- **Cause.** A merger keeps pages by their window's basis. That counted only the changes behind the seal, and a predecessor in open time changes pairs without changing their number.
- **Fix.** The basis of pairs in unsealed time includes the partition's place in its log.
- **Test.** `LargeSets.TheKeptPagesOfAnOpenWindowFollowAPredecessorThatComesInAnEarlierOne`.

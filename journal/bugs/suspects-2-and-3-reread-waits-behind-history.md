# suspects-2 and suspects-3: one new price stops a live view's finals

**Open.** A model tester found it on commit 6ac57f47. Finals waited up to 55 s beside new views, and up to 43 s beside 30 analysts. They have not been run on later code.

**Cause.** The price makes sealed panes stale. Their reread shares one lane with new views' first rounds, and two turns with reads of history.

**The fix to try.** Put the work that a first final needs before all history, and reread only the time that the row changes.

# suspects-1: views that were suspended in a passing shortage never resumed

A model tester found it, in 3 of 3 runs. Four views took 0.53 of a core. Other programs used that core for 33 s, and two of the views were still suspended after eight minutes.

**Cause.** `Triage` took what the sets got while starved for what the node can afford. It raised that only after five minutes, and only to 30% of the workers.

**Fix.** Sets resume on trial, after 30 s without overload. Each step doubles what is held affordable, up to 90% of the workers, and the next waits until no set has been behind for 10 s.
A trial that overloads the node ends after 3 s, and not 30, and doubles the wait, up to eight minutes. A node cannot see whether other programs still want its processors, so a trial is the only evidence.

**Cost.** A view that fits the workers on paper but not the machine makes its neighbours late for a few seconds, every eight minutes at last.

**Tests.** `Overloads.AllThatRanBeforeAShortageResumesAfterIt` and `TrialsThatFailAreShortAndEverRarer`. Both fail without the fix.

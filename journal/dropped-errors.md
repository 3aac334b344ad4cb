# Background work names the errors that it expects, and a broken invariant still ends the node

## The problem

A reading of 0.5.0 counted 84 places that caught any `Error` without looking at it. Most have a fallback that is right for any cause, such as computing a window from its records.
About twenty guessed the cause, mostly that the table had been dropped, and tried again or gave up. Any other cause there was a silent stall.

## The decision

Those places now name the codes that they expect. Any other is counted in `unexpected_errors_total`, and logged ever more rarely. The log has the code and the place, but not the message, which could quote a record.

The same reading asked whether an exception while an entry is applied should stop only its replica.

| option | verdict |
|---|---|
| Rebuild the replica from a peer | Rejected. Its trees flush by themselves, so half an entry could reach the disk and be taken for whole after a restart |
| Mark its trees as damaged too | Rejected. A bug that the entry causes repeats on every replica, and would turn an outage that a fixed program ends into a loss that needs `recover` |
| End the process | Kept, for exceptions that only a bug can cause. A failed disk call is no such thing, and stops only its replica |

# suspects-13: a view that one burst made slow keeps its own scans

**Open.** A model tester found it on commit 6ac57f47. Each record was still scanned twice, a minute after every merger had changed. It still shows.

**Cause.** Each pull copies the flag to the leader, which tells it to each new merger.

**The fix to try.** Let the flag lapse, and try the set in the shared scan again.

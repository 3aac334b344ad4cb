# squeeze-4: a late batch makes first finals wait

**Open.** A model tester found it on commit 6ac57f47. After a resend of 3.4M late readings under 450 views, finals took up to 17.5 s. It has not been run on later code.

**Cause.** The batch overflows the change log, its time turns stale, and a set seals nothing while it owes stale time.

**The fix to try.** Slow the batch, or have the mergers pull, before the log overflows.

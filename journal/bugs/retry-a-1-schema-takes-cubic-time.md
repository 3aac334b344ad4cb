# retry-a-1: `millrace schema` takes cubic time for a role with many members and grants

**Open.** A model tester found it while trying the change by which the command runs its own script. With 125, 250 and 500 of each it used 0.7, 4.7 and 35 s of CPU. It took 1.8 s at 500 before that change.

**Cause,** by reading. Each statement of the rehearsal calls `inherit_rights`, for all members and rights.

**The fix to try.** Print a role's grants before its members, or rehearse the grants in one transaction.

# Six faults that no peer survives are limits of the promises

**Problem.** Release 0.5.1 listed 27 known issues that lose data, answer wrongly or leak, most with a proof that no fix exists. A list of that length tells a
reader nothing, and the proofs were suspect: most show that two histories look alike, and then assume that the system must guess. It can refuse or wait.
Judged again that way, 18 could be fixed and 3 went with the upgrade. For six, refusing or waiting does not help, since the cluster has no sign that anything is amiss,
or the error is itself the right answer.

None of the six breaks a promise through crashes, pauses or cuts alone. "Checked" means that it was seen on real processes.

| bug | evidence |
|---|---|
| [core-44](bugs/core-44-delayed-statement-runs.md) | Checked: PostgreSQL 15.20 and 18.6 lose the row to the same delayed `DROP`. etcd's API guarantees leave a timed-out request uncertain, and FoundationDB advises against retrying one |
| [losses-2](bugs/losses-2-old-disk-resumes-unnoticed.md) | Checked: etcd 3.4 with two old disks silently lost an acknowledged key. Kafka's design guarantees nothing once no replica is in sync |
| [K6](bugs/K6-rolled-back-with-its-memory.md) | TigerBeetle's recovery guide says that one replica which forgets its promises can lose committed data |
| [N1](bugs/N1-given-up-nodes-acknowledge-writes.md) | Checked: after `--force-new-cluster`, etcd's old majority acknowledged a key that the survivor lacks. Its guide discourages this while old members live |
| [K12](bugs/K12-saved-window-partly-lost.md) | It needs an accepted loss of every copy, where Kafka's guarantee ends too. The error is the right answer |
| [N14](bugs/N14-erasures-and-backups-of-0-4.md) | PostgreSQL's manual says that a dump shows the time at which it began, and leaves stolen drives to disk encryption |

## Options

| option | verdict |
|---|---|
| Keep them as known issues | Rejected. A known issue is something that we mean to mend, and these hid the ones that could be |
| Move every safe wait or refusal to the limits too (K40, core-17, N16, core-61, hold-1, restores-lease) | Rejected. K40 and N16 miss promise 3 while a majority is reachable, and the others can be mended. They stay listed |
| State these six on the promises page, and invert their tests | Chosen. Each test now asserts what the page says, so a change of that behaviour is noticed |

# One hold on the watermark

**Problem.** Nine known issues came from guessing when a sender was done: from chains of overlapping writes, from savepoints, from a client's goodbye, and from the names of loads.
Each wrong guess either set rows aside or held finals. Every fix had added a rule, and each rule had a case that it got wrong.

**What changed.** A late record is now saved, so moving the watermark too early costs a restatement and no rows. A guess no longer has to be right.

| option | verdict |
|---|---|
| A write freezes the watermark | Overlapping writes stop it for good |
| Freeze, but give way from the fifth write of a chain, as 0.4.0 did | It moves the fault to longer chains, and delays finals by four writes |
| Store what each feed promised, and restate only the late rows that nobody promised | Designed, not built. Saving every late record makes it needless |
| A write keeps the watermark where the feeds were when it began | Chosen. Its rows fare as if the writes had run one after another |

## Tables that set late records aside

Upgraded tables have `allowed_lateness = '0'`, and there a wrong guess still sets rows aside. Two rules were therefore kept for them, though the plan was to delete both.

- A write keeps the watermark behind the earliest record that it has saved. Without that, three overlapping `COPY` statements that 0.4.0 saved whole would have late rows. On other tables the rule would do harm, since a straggler in each write would keep finals back.
- A batch of 255 inserts is still taken for a part of a JDBC batch. Without that, a batch that is sorted by meter would make its own rows late.

On such a table only a commit moves a transaction's progress. A goodbye used to count, but a pooler sends one for a client that has vanished. A `COMMIT` after an error does not count, since in PostgreSQL it is a rollback.

No rule can keep every row of an unnamed write from being late there. A write may send any time from the watermark on, so the watermark could never move while one runs, and on a busy table one always does.

## A load's feed

A load's default name was made from its paths, so that a second run took over the feed of a failed one. That needed a claim on the name for each host, and failed when two loads overlapped.
Now the name is random, and the load closes its feed however it ends. A killed process can close nothing, so the feed has a lease of 30 s. Finals name a feed whose lease ran out, up to the time that the table had reached.

Making such a load an unnamed write was simpler, but its hold would lapse at `feed_timeout`, and it would move no progress beside a named feed. A named pipe gets no lease, since a cut of 30 s should not override its `feed_timeout`.

## History holds nothing

A load opened at the watermark and held it to its end, so live finals waited for years of history. Now a feed or write that has only been behind the watermark is not waited for, where late records are always saved.
A feed that has once kept up is, so one that returns from an outage still gets its records into first finals. The price is that a feed which starts more than `lateness` behind the others has its records restated until it catches up.

# One SQL text has one meaning

**Problem.** A final must not change unannounced. So when 0.4.0 mended patterns, `jsonb` paths, `jsonb` equality and `width_bucket`, stored views kept the old rules, through a
second copy of each function. That had three faults.

- The same text gave two answers, and a roll-up could never take the new one ([tools-29](bugs/tools-29-replacing-old-rollup.md)).
- Changes that nobody thought of as meanings got through anyway: 17 of 936 views on odd values changed between 0.2.0 and 0.3.0 ([sql-33](bugs/sql-33-finals-that-changed-in-0.3.0.md)).
- A build with newer rules for time zones changed finals without a word.

| option | why not, or why |
|---|---|
| Keep a copy of each function for each release | It is what failed, and it grows with every fix |
| Refuse to start until the operator has replaced such views | A roll-up cannot be replaced, and an upgrade would stop alarms |
| Bind each view's SQL again | Its session's zone was not stored, and some texts that were once taken are now refused |
| Restate every view at every upgrade | Every bill would be marked `restated`, and every roll-up computed again, mostly for nothing |
| **Run old plans by today's functions, and restate those that may differ** | Subscribers already handle `restated`. Chosen |

The upgrade looks for the calls whose rules have changed since the plan's format, and raises a counter in the table. The clock follows that counter as it
follows the table's options, so no message can be lost. A restatement belongs to a table, so its other views are sent again too. That happens at most once for an upgrade.

A roll-up's windows whose records are gone cannot be computed again. The clock records its cutoff at that moment, and `millrace.views` shows it.

## Time zones

The rules are compiled into the program. The catalog has 32 bits for each zone, 2.4 kB in all, so only views that name a changed zone, or compute a zone's
name, are restated. One id for the whole database was rejected: nearly every release of `tzdata` changes some zone. The first design had each node watch its
machine's files, until it turned out that those are never read.

Release 0.4.0 recorded nothing in the catalog, so its rules are taken to be ours. The other choice was to restate every view with a zone in every cluster.

The test patches India's offset in a copy of the program, and restarts a cluster with that.

## Where an old catalog is converted

Entries of the catalog's log are replayed by the rules of their layout, so a conversion inside the replay would have had to be deterministic, and to live below the layers that know
plans and SQL. Instead the leader converts its state and logs it whole, which the log could already carry. That also erases any difference that nodes have from
replaying old entries at different points.

## What stays

The marks that 0.4.0 stored are dropped as a plan is read, since a node runs views before the catalog's leader has converted anything. Its mark for a sketch of `jsonb` was a
cast to text. That is dropped unless the view's SQL names a text type, in which case it may be the user's own. A zone's weeks in plans of 0.2.0 still start on Thursday:
those are the windows' edges, which saved windows and cursors go by.

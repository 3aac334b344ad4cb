# A WITH query under TUMBLE ran twice

- **Found by** a model tester of ad-hoc SQL.
- **How it showed.** While records arrived, a count of a WITH query differed from a count of the same query through `TUMBLE`.
- **Cause.** Mentions were counted by the parser's table nodes, and the table of `TUMBLE` or `HOP` is an argument.
- **Fix.** That argument counts, bare, quoted or by name. One that is computed, or a parameter, counts for every WITH query.
- **Cost.** Such a WITH query is now put by, so conditions on the windows no longer narrow its scan. `NOT MATERIALIZED` restores that.
- **Test.** The last two plans of `tests/sql/streams/plans.sql`.

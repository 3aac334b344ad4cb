# DEFAULT and varchar(n) in stream tables

**The problem.** Schemas that come from PostgreSQL or from an ORM have both, and only reference tables took them. Most records of a stream table never pass through SQL,
so a rule that only `INSERT` knew would have been false.

| Option | Verdict |
|---|---|
| The leader fills and checks | One place, but a batch does not say whether a NULL was given or absent. Keys would be hashed before their spare spaces were dropped, and the leader would have to unpack columns that it now only passes on |
| A NULL gets the default | Simple, but nobody could store a NULL, and `COPY` would differ from PostgreSQL's |
| Each reader applies the table's rules | Chosen. All text goes through `format::Cells`, so with SQL and the library there are three places. The leader still checks the lengths from a client that is not a node |

These were weighed by reading, and only the last was built.

A record's cells start as the defaults' text, where they started as NULL. The load's conventions skip such a cell, or a decimal comma would turn `1.125` into 1125.

**Cost** to a table without rules: none that shows. `millrace feed` of two million readings, into a table with one column more, took these seconds of user time.
The programs ran alternately on a busy machine.

| | Before | After |
|---|---|---|
| CSV | 0.48, 0.52, 0.50 | 0.41, 0.53, 0.53 |
| NDJSON | 0.55, 0.50, 0.55 | 0.52, 0.55, 0.55 |

**What is refused.**

- `DEFAULT now()` and its kin. A resent record would have another value, and be a `conflict`.
- `ADD COLUMN` with a `DEFAULT`. Stored records read as NULL in a new column, in every scan, summary and comparison of a resend.
- A default for the event time, which would put all such records at one instant, and for the open column, whose NULL means that a record had no other fields.

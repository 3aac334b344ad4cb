# Fencing writes against an old catalog

**Problem.** A node that had been paused during `ADD COLUMN` put the new field in the open column and acknowledged the record, so the column was NULL for
good and a resend was a conflict. It also refused right requests with a 400, and let a user write after a `REVOKE`. Nothing in a partition's log named the
schema, so no leader could tell.

| option | why not, or why |
|---|---|
| Confirm the catalog before each request, as SQL does | A round trip and a leadership check for each request, and ingest would stop with the catalog's majority |
| A lease on each node's copy | It rests on clocks, and also ends when the catalog is down |
| **An epoch in each partition's log** | No cost while nothing changes, and no need of the catalog. Chosen |

A table's epoch rises when its columns change or somebody loses the right to write to it. That is found by comparing the catalog before and after a change,
not by the kind of change, so dropping a user or creating the first one is covered without a rule of its own. The statement returns once every partition has
logged the epoch. A write names the lower of its sender's epoch and its leader's, since a native client's right is checked by the leader's copy.

A dropped table cannot log anything. Its fence is that all but one of each partition's replicas have heard of the drop, and so are gone.

**Refusing is not enough.** The first sketch answered an old epoch with an error. Then a `REVOKE` from one user would end every other user's running `COPY`,
and `ADD COLUMN` every `tail -F | millrace feed`. So the sender catches up and meets its terms again: it checks the right, and moves a new column's field out of
the open column by reading that column's values as JSON records. Only input that cannot be decided so goes back to its sender: a value that the new column
rejects, or a row that was invalid for naming a field that may now exist.

**Two traps.**

- A node replays catalog changes that 0.2.0 logged, while another starts from a state that 0.2.0 saved after them. If the replay raised epochs, the two would differ for
  good and one's writes would always be refused. So changes of the old layout raise none.
- A statement that failed on a partition without a majority changes nothing when it is repeated, and would have succeeded at once. A `REVOKE` or `ALTER TABLE`
  that changes nothing therefore raises the epoch too.

## Thresholds and exceptions, as built for 0.6

These details were moved here from the manual. The source has the current values.

### Epochs

| statement | returns once |
|---|---|
| A change of `retention` | Every partition, and the table's clock, has logged the new epoch |
| `ADD COLUMN`; a change of `open_column`, `max_ahead`, `allowed_lateness` or `frozen_before`; whatever [takes a right away](../docs/guide/access.md#taking-access-away) on the table or its views; replacing, renaming or dropping one of its materialized views | Every partition has logged the new epoch |
| Creating a materialized view, or giving one a `retention`, in a table that has a retention | The table's clock has logged it. Until then it may let records expire, and after 6 s the statement ends in `57P03` |
| `DROP TABLE` | At most one replica of each partition has yet to hear of it |
| A change of `lateness`, `feed_timeout` or `idle_advance` | The leader of the table's clock goes by it, and at most one of its replicas has yet to hear of it |

Nodes that `recover` has given up are not waited for, once all the group's others have heard.

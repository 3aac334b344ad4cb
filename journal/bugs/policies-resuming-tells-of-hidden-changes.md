# Resuming told when hidden rows had changed

**Found by** a tester who had not written the code, before any release had row policies.

**How it showed.** A restricted subscriber resumed from a cursor, and got an empty restated window where only hidden rows had changed since. In a view of rows that gave their time to the second, but no key or value.
Reading the code showed three more ways to the same times, none of which needs a resume: a window that the node had forgotten sending, the period of a `changed` message, and the place in a cursor that is amid a restatement.

**Cause.** A restatement records which times changed, and not which rows. So the node could not tell this window from one whose last visible row has left, which the subscriber must hear of.

**Fix.** For the windows of which the node does not know what the subscriber has, it asks the partitions' change logs (`window/subscribe/touched_windows`).
They count the records that came and went, by the columns that the policy uses. Only a window in which one of those passes the policy is sent or announced. All policies on the same columns share that read.

The logs keep a minute, and leave out loads of history. Where they cannot tell, the answer goes by whole days of UTC: all the windows of those days are sent again, or one `changed` message names the days if they have over 1,500 windows.
Every `changed` message is widened to days, and cursors do not say how far a restatement has come.

A window that has failed needs care, since deleting a hidden row can mend it. So the cursor notes it, as it does a replaced query's windows, and such windows go by days too.

A view on a view went by days at first. It now asks about its source, with its policy and its `WHERE` put in terms of the source's rows. The `WHERE` must go along, or an empty window would tell of a record that the view leaves out. That fails, and days remain, if either depends on an aggregate, on the upper view's window or on a top N.

**What stays** (`policies-days`). With a cursor of over a minute ago, a user learns on which days the table has changed. A quiet view's last cursor is often that old. A window in which they have rows can be labelled `restated` for a hidden row's sake, as in a `SELECT`.
A change of a small dimension is in no partition's log, so it goes by days too. To close these cases, the clock's history would have to keep, for as long as a cursor is good, the values that changed in every column that some policy may come to use. An erasure would then have to reach that history.

| other way | against |
|---|---|
| Leave out empty restated windows | The subscriber would keep rows that are gone: a wrong answer |
| Send every window since the subscription's start again | Each resumption would cost the whole history, and a token's expiry causes one |
| Always send whole blocks of time | A node remembers about 4,000 windows. Under steady late records, a view of rows would send the same hours again and again |
| Use the mergers' row changes | They cover only the windows whose panes are held, and only while somebody follows the view |
| Test the policy on the changed rows of the view | Two versions of one record would be mixed by the `max` that carries its columns, and the mix could fail a policy that one of them passes |
| Put a digest of the visible rows in the cursor | It needs one for each window, and a cursor has a fixed size |

**Tests.** `test_resuming_tells_nothing_of_changes_to_hidden_rows`, `test_a_view_on_a_view_tells_nothing_of_hidden_changes`, and `UnderAPolicy` in `window/tests`. `test_a_small_dimension_tells_nothing_of_hidden_changes` is expected to fail.

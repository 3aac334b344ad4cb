# A resend was a conflict if a moved field needed the load's conventions

**Found by** a model's review of the code.

**How it showed.** A field such as `1.250` or `03.02.2026 10:00` was saved in the open column and became a column. The same file was then a conflict.

**Cause.** The leader did not know how the load reads values.

**Fix.** The write [carries that](store-4-restated-record-lacks-column.md). Accepting any reading was rejected: a record whose time differs by an hour would
have passed as a duplicate. A text that 0.2.0 saved as NULL for `""` stays a conflict, since the saved value really differs.

**Cost.** As there.

**Tests.** `test_a_resend_is_compared_by_its_conventions`.

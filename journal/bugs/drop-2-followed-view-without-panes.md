# Dropping a table stopped a node that followed its view without panes

- **Found by** `test_a_table_is_dropped_while_its_view_without_panes_is_followed`, on every run. No release had it.
- **Cause.** To [share scans](../one-queue-of-reads.md), a reader now looks its table up when it is made. The task that revises such a view made its reader outside its `try`, and an error that leaves a spawned task ends the process.
- **Fix.** It makes the reader inside. The other tasks that came with that queue were read for the same mistake. Two asked for a table's clock outside any `try`: the one that reports readers' costs, and the one that follows a roll-up's erasures. Neither was seen to fail, and both now go on.
- **Test.** The one above.

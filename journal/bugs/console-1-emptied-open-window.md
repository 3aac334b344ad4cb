# An open window that became empty kept its rows

- **Found by** a model, testing 0.5.0.
- **How it showed.** After its last record was deleted, the provisional row stayed for old and new subscribers until the window closed.
- **Cause.** The merger revised only the windows that have records.
- **Fix.** It also revises those that it has given out. A merger that takes over, or that had dropped its revisions for lack of memory, does not know them, so it once revises the newest 128 open windows whether or not they have records.
- **Cost.** Up to 128 empty revisions for each view after a failover. Subscribers get only those that remove a row.
- **Test.** `test_an_open_window_loses_its_last_row` and `test_a_new_merger_takes_back_the_rows_of_an_emptied_window`.

# The library and most commands wrote the old layout to a finalized cluster

- **Found by** reading, after [the same fault in `millrace feed`](parquet-3-feed-command-drops-keys.md), and then shown on six nodes.
- **How it showed.** A request of the C++ library was stuck, another sender's progress overtook it, and then it failed. The final that lacked its rows had empty `missing_feeds`, since only a report of layout 8 can say that a request has failed.
- **Cause.** Each program had to activate its cluster's layout by itself. Only `feed`, `schema`, `backup` and `restore` did, so the library, `bench`, `demo` and the operator's commands stayed at layout 7.
- **Fix.** A client activates the layout of each reply, in the one place where messages are opened, and the commands' own calls are gone. A program may feed a cluster of the last release too, which refuses layout 8. So each of the library's feeds has a layout of its own, which holds on the thread that runs its loop.
- **Not taken.** A layout in each `Rpc` would not reach `is_finalized()`, which the readers and the reports ask too.
- **Test.** `test_a_final_names_a_failed_request_that_progress_had_overtaken` and `test_one_program_feeds_clusters_of_two_releases`.

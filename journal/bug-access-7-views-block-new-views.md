# Five large views stopped every new one

- **Found by** a model tester of access and bad input.
- **How it showed.** A new count gave no final and could not be read.
- **Cause.** All of a table's pane sets are logged as one note of at most 64 MiB.
- **Fix.** The limits of [access-10](bug-access-10-reader-fills-catalog.md) keep all definitions under 64 MiB, and those of readers under 32. An
  administrator's views just under the limit, or a catalog that was already over it, may still make a larger note; that was not tried.
- **Cost.** None.
- **Test.** `test_large_views_do_not_stop_a_new_one`.

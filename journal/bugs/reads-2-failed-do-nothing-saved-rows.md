# A failed `ON CONFLICT DO NOTHING` saved rows, also after its error

- **Found by** a model, testing 0.5.0.
- **How it showed.** `22P02`, then 327,680 records, and 385,024 two seconds later.
- **Cause.** It ran as a plain `INSERT`, which writes while it computes.
- **Fix.** It computes all rows first, unless they come from `subscribe()`, and its error waits for the writes under way.
- **Cost.** A large one spills its rows.
- **Test.** `test_an_insert_that_ignores_conflicts_computes_all_rows_first`, seen to fail on 0.5.0.

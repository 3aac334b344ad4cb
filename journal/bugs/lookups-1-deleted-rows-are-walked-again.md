# Deleting many rows of one key of a colocated dimension took quadratic time

- **Found by** a model, under stress.
- **How it showed.** Deleting 60,000 rows of one key took 14 to 20 s. With 200,000 it had not ended after 100 s, and a processor stayed busy after `DROP TABLE`.
- **Cause.** A lookup that meets a deleted row goes on to the one before. Each of the key's records walked back over all of them, in one step of `RejoinSearch`, which nothing could stop.
- **Fix.** A state of the index remembers where the run ends for one deleted row in 16. The same `DELETE` takes 1.6 s on a busy machine.
- **Test.** `DimensionIndexTest.LookupsLeapOverALongRunOfDeletedRows`.

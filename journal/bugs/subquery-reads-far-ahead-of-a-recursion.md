# A correlated subquery read 32,768 steps of a recursion ahead

- **Found by** a model that had not written the code, by comparing with other systems. No release had it.
- **How it showed.** An endless `WITH RECURSIVE` with a correlated subquery and `LIMIT 9` took over 10 s, or met an error in a step that it did not need.
- **Fix.** The read-ahead is limited in batches as well as in values: to 16 at first, and then to 1,024 and 16,384.
- **Tests.** `sql/standard/recursive.sql`.

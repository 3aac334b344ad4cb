# Finds on the preview that later work had already mended

Model testers found these on commit 6ac57f47. Their scripts pass on later code that was written without knowing of them, so they have no fix of their own.

| id | how it showed | what mended it |
|---|---|---|
| followed-10 | 200 subscribers of a paged final took a node of 256 MiB to 566 | Subscribers share a final's pages. The node now reaches 193 MiB, in one run |
| suspects-6 | A saved window got a change that was made after its records had expired | [sim-24](sim-24-frozen-window-gets-a-later-change.md) |
| utility-2 | `COPY view TO` had a list of columns of its own | [It has those of `SELECT *`](copy-of-a-view-had-wrong-columns.md) |
| utility-10, matrix-7 | psql's queries got constants for answers | [True answers](catalog-answers-that-were-made-up.md) |

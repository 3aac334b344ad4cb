# Layout 9 opens beside a frozen layout 8

**Problem.** Commit 6ac57f47, the preview of 0.6, counts as released, with layout 8. Later work had changed 35 structs of that layout, added seven variants, and changed rules for applying catalog entries under `layout >= 8`.
A cluster that the preview had stored would not have decoded. `is_finalized()` meant "above 7", so it could not tell the two apart.

## Options

| option | verdict |
|---|---|
| Convert a stopped cluster of layout 8 to 9 as it starts, and keep two running states | Rejected. There would be no consent to changes of meaning, and no way back. The nodes would still run in layout 8 until the catalog had a leader, so the third state exists anyway |
| Run in layout 8 with the preview's own slices | Rejected. The copy of open panes changed its form, so that needs a third mode of the view engine |
| Run in layout 8 with the preview's features, and the views as before finalizing | Chosen |

Each gate that the preview had became `has_layout_8()`, but for the read mark in `window/merging/open_time.cpp`. Each later one stayed `is_finalized()`, which now means 9.
So until `--finalize` a cluster of the preview seals without slices, as one of 0.5.1 does. That costs speed, and was not measured.

The rules of applying that moved to 9 are the number and places of a table's first shards, the room that administrators' plain views take, who inherits a dropped administrator's views, and the role `oidc_login`.
They were found by listing each added comparison with a layout, and by a diff of `catalog/model` that leaves out moved lines. `layout_8.txt` is again the preview's own file, and `layouts_test` checks every struct against it.

## Who raises a layout

The plan was that a node refuses any message of a newer layout until its own catalog confirms it. That was not built. The keepers' own log travels in such messages, so it needs exceptions and a fetch, and each finalizing would drop a round of heartbeats.
Instead, no process gets a layout from anything but the catalog, its own data directory, or a node of its cluster, which by induction has it from the catalog. The other sources now use `base/foreign_bytes.h`.
What that leaves: a node that runs the preview can still take layout 8 from a stale witness, and pass it on in a cluster of 0.5.1. This release writes witnesses in layout 6, so its own raise nothing.

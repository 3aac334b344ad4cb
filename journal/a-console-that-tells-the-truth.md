# The console says only what it knows

## The problem

It had five false displays, and each now has a browser test that fails on 0.4.0. Three of them took silence for a fact: no message was shown as "no rows yet", as "the alarm still holds" and as "all is well".
The other two were slips. A link to an unknown view fell back to the first, and a search dropped the revision that should have removed a row.

## Choices

**The follower knows which period it has covered,** from where it began to the last `final_through`. The page speaks only of that period, and draws the empty finals at its end.

**It does not search for old rows by itself.** A view's newest row can be anywhere in its history, and finding it may scan the whole table. Opening a page must not start that. A button looks ten times as far back with each press.

**Silence is measured in bytes, not in messages,** since one large window can take long on a slow line. Progress comes every 2 s, and the limit is 7.

**It stays on `emit=all`.** `emit=changes` would bring a changed row within seconds, where whole windows come at most every 30 s. But it has no provisional windows, so a page would need two subscriptions, and a browser has six connections for all its tabs.

**A `changed` period is read by a second subscription, while the first waits at its cursor.** Starting again from the period would lose changes to earlier windows, and starting from the chart's edge could read days for one late record.
Running both at once could let the older answer overwrite the newer. The first gets a second between such reads, so a long backfill does not stop live windows.

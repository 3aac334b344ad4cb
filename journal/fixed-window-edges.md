# A view's window edges never change

## The problem

0.5.1 let `CREATE OR REPLACE` give a view other windows while its subscribers and publications went on. They then held windows of two kinds, and the sender exchanged old ones for new ones whenever a change touched them ([what receivers hold](what-receivers-hold.md)).
That produced five bugs. Two were left: [exchange-3](bugs/exchange-3-change-within-a-cut-window.md), for which no exchange can be right, since an old window that retention has cut cannot be divided, and [exchange-5](bugs/exchange-5-bridge-lost-at-the-cutoff.md), which showed in 2 of 120 tables and was never explained.

## Options

| option | verdict |
|---|---|
| Mend the exchange once more | exchange-3 has a proof that it cannot be mended |
| Refuse the replacement only for a published view | A subscriber's cursor is kept outside the cluster, so the exchange would have to stay for subscribers |
| Allow it, and end every cursor and publication | Right, but it is `DROP` and `CREATE` under another name, and stops alarms without asking |
| **Refuse it for every view** | Chosen. Other windows need another view, which can run beside the old one until its readers have moved |

## What 0.5.1 left behind

An exchange was lazy, so a cursor of 0.5.1 may speak of old windows for ever. It says so either by its `EDGES` part, or by naming a query that had other edges.
Failing every such cursor would stop publications whose old windows expired long ago. Failing only when a change reaches the old windows would keep the field in use, and would miss a first new window that overlaps the last old one.
So the check is made once, when the subscription starts: it fails with `72000` if the view still shows any of that time, and the subscriber has not given that time up by `from`. Otherwise the mark is dropped from the cursor.

The view still stores its former windows, since that is how an old cursor is recognized, and a node of 0.5.1 reads them until the upgrade is final.

## Size

The change deleted 547 lines of `src/window` and added 126. It also deleted the tests of the exchange, some 400 lines.

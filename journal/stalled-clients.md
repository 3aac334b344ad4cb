# Clients and name servers that stall

| seen | cause |
|---|---|
| 40 half-sent zstd bodies made every later one wait 30 s and fail | Each kept its window, with no deadline |
| 4,200 idle connections ended a node that had 4,096 descriptors | The log could not open a segment |
| One name that took 20 s to fail kept two other nodes apart for over 100 s | Asio has one thread for all lookups |

**Uploads.** A plain deadline would end a feed that keeps one request open and pauses, and a byte a second defeats it. So a sender is judged only while it
holds memory that another has been refused, and by its rate: 16 KiB in five seconds of being waited for. Time in which the node
was not reading does not count.

**Connections.** A cap alone saves the log, but lets idle clients lock out health checks. So the longest idle makes way, where the protocol makes that
harmless. On `--listen`, links that have not yet greeted have a share apart from clients, so that a full port still admits nodes.

**Names.** Each has its own thread and one lookup at a time. Dialling the remembered address at once would be quicker, but it may now be another
node's. It is used after 500 ms without an answer.

**The console.** Polling views by SQL would have given true totals and spared connections. But a view need not select its window, and each read of an
open window forces a refresh. So it still subscribes: it folds rows beyond 50,000 into a summary, and pages take turns at three connections.

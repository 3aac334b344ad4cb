# Two stalled subscribers kept all others on their node from history

- **Found by** a model tester of the views.
- **How it showed.** A subscriber to a small view of another table had 0 of 5 finals after 45 s.
- **Cause.** Each held one of the node's few turns while it waited for room in the middle of a paged window.
- **Fix.** A paged window is sent without a turn, as a live one is. The limit on unread events still bounds the memory.
- **Cost.** None.
- **Test.** `Deliveries.SubscribersThatStallInALargeWindowKeepNobodyFromHistory`.

# A subscriber hung on a large final that was half a minute old

- **Found by** a model tester of the views.
- **How it showed.** Only `progress` came for 60 s, while `SELECT` had the rows.
- **Cause.** The node kept the newest final, which only points to pages. The merger had dropped those, and the subscription tried the same edition for ever.
- **Fix.** A final whose pages cannot be had is read as history, and a shared history with such a window is read anew.
- **Cost.** None.
- **Test.** `Deliveries.ALargeFinalComesLongAfterItsMergerHasLetGoOfIt`.

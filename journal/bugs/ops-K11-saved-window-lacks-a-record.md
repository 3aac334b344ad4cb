# A roll-up's window lacked a saved record

- **Found by** a model tester of the operator's tools.
- **How it showed.** After the table's retention grew, three records were saved in a window that counted two.
- **Cause.** The table took a record for a window that had lost others, and so could not be computed again.
- **Fix.** Such a record is expired.
- **Cost.** Up to one window of records is refused that a table without a roll-up would take.
- **Test.** Rollups.ALongerRetentionTakesNoRecordForAWindowThatHasLostOthers.

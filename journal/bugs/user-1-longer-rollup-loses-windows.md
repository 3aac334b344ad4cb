# A roll-up whose retention was lengthened lost windows that it showed

- **Found by** a model tester acting as a user.
- **How it showed.** A daily roll-up went from 20 days to ten years while a yearly view held 60 days of records. It showed 60 days, and 20 once the records
  went.
- **Cause.** Each window is saved once. Those that the old retention dropped were never saved again, and reads hid that by recomputing them.
- **Fix.** A saved window now stays for as long as it has all its records, however old. The saver tells the saved windows' clock how far records have gone,
  and that clock expires nothing later. Saving again at the ALTER would have needed the records held through every failure in between.
- **Cost.** Windows outlast a short retention while another view holds the records.
- **Test.** Rollups.ALongerRetentionKeepsEveryWindowThatStillHadItsRecords.

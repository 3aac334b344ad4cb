# Loads of under five records closed no window

- **Found by** a model tester acting as a user.
- **How it showed.** Sixty loads of four records left the table without a watermark.
- **Cause.** A median needs five records, and a feed forgot its own when it closed.
- **Fix.** A small load takes its median together with the loads before it, and no later than its own newest record.
- **Cost.** None.
- **Test.** TimekeeperTest.SmallLoadsTakeAMedianTogether.

# Overlapping transactions made their own rows late

- **Found by** a model tester of the fixes to the watermark, before their release.
- **How it showed.** The fifth of a chain of transactions had half a statement's rows late.
- **Cause.** A transaction's hold knew nothing of its statements' records.
- **Fix.** Each statement tells it the earliest that it has saved.
- **Cost.** None.
- **Test.** test_overlapping_transactions_hold_the_watermark_behind_their_records.

# The watermark passed a running COPY

- **Found by** a model tester of the clients and connectors.
- **How it showed.** A COPY that began while another held the watermark had half its rows late.
- **Cause.** A hold began at the feeds' progress, so that overlapping holds could not stop the watermark for good.
- **First fix.** A write held the watermark where it was, and gave way only from the fifth of an unbroken chain. The rest was thought to have no fix, since a write may send any record from the watermark on.
- **Tried in vain.** Letting a chain give way only once it has held the watermark for 20 s. In a chain of 45 s and 213 transactions the last one's rows were `late` as before, and the watermark moved 6 times in place of 208.
- **Fix.** [No write gives way](../holds-by-known-rows.md). One whose rows are all known holds only at the earliest.
- **Cost.** Transactions that overlap without a gap delay finals by `feed_timeout`, and those then name them.
- **Test.** `test_the_last_of_a_long_chain_of_writes_may_go_back_in_time`, `test_finals_keep_coming_under_writes_that_always_overlap`, and the simulation's long writes.

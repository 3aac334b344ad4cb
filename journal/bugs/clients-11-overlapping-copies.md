# The watermark passed a running COPY

- **Found by** a model tester of the clients and connectors.
- **How it showed.** A COPY that began while another held the watermark had half its rows late.
- **Cause.** A hold began at the feeds' progress, so that overlapping holds could not stop the watermark for good.
- **Fix.** A write holds the watermark where it is. Only from the fifth of an unbroken chain does one give way, as far as the feeds had come when it began
  and not past a record that it has saved. Never giving way would stop the finals of any busy table.
- **Why the rest has no fix.** A write may send any record from the watermark on. So if none may turn late, the watermark cannot move while one runs, and on a busy
  table one always does. Making a new write wait until the watermark has moved makes the same rows late. Those rows would be late too if the writes had run one after another.
- **Tried in vain.** Letting a chain give way only once it has held the watermark for 20 s. The short chain of `test_the_last_of_a_long_chain_of_writes_may_go_back_in_time` then passes. But in one of 45 s and 213
  transactions the last one's rows were `late` as before, and the watermark moved 6 times in place of 208, with gaps of 20 s in place of 0.7. Any bound moves the fault to a longer chain, and delays every busy table's finals by as much.
- **Cost.** Under overlapping unnamed writes, finals come up to four writes later.
- **Test.** TimekeeperTest.AWriteThatBeginsWhileAnotherHoldsTheWatermarkHoldsItThere and OverlappingWritesDoNotStopTheWatermark.

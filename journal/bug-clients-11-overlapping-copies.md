# The watermark passed a running COPY

- **Found by** a model tester of the clients and connectors.
- **How it showed.** A COPY that began while another held the watermark had half its rows late.
- **Cause.** A hold began at the feeds' progress, so that overlapping holds could not stop the watermark for good.
- **Fix.** A write holds the watermark where it is. Only from the fifth of an unbroken chain does one give way, as far as the feeds had come when it began
  and not past a record that it has saved. Never giving way would stop the finals of any busy table.
- **Why the rest has no fix.** A write may send any record from the watermark on. So if none may turn late, the watermark cannot move while one runs, and on a busy
  table one always does. Making a new write wait until the watermark has moved makes the same rows late. Those rows would be late too if the writes had run one after another.
- **Cost.** Under overlapping unnamed writes, finals come up to four writes later.
- **Test.** TimekeeperTest.AWriteThatBeginsWhileAnotherHoldsTheWatermarkHoldsItThere and OverlappingWritesDoNotStopTheWatermark.

# An erasure missed long invalid rows of CSV, JSON and Kafka

- **Found by** reading, after [the same fault in Parquet](parquet-2-erasure-misses-a-cut-row.md), and then shown on three nodes.
- **How it showed.** After `CALL erase`, `<table>_aside` still had the first MiB of the key's rows: JSON of 2 MiB with its key last, CSV with a field too many, and CSV of over 8 MiB. Of a Kafka message that was kept in three parts, only the part with the key went.
- **Cause.** A row that is refused as a whole has no parsed key, so an erasure searched its text, and took that for all of the record.
- **Fix.** What is not in the text may be any key. So a row without a key whose text has the greatest length goes with every erasure, unless it is a JSON object that gives the key before the cut. The parts of a message lie in different partitions, so each one's cause now says that it is a part, and which.
- **Cost.** An erasure also takes other keys' rows of that kind. A cut row could not be mended from its text anyway, but a Kafka message could, and must now be read again from its topic.
- **Not taken.** Having each reader find the key of a row that it refuses would keep more of those. But a line of the wrong width has no key for sure, and that would not reach the rows that are stored already.
- **The parts of 0.5.1 (parts-1).** The last one has no mark and is short, so it went only if it mentioned the key. But all parts have the same cause, with the message's offset. So partitions first spare the long parts and report their causes. A second round takes the short rows with those causes, and a third the long ones. An erasure that is interrupted thus leaves no last part alone, and one that finds no such part has one round as before.
  Telling a last part by its text would be a guess, and taking every old row of Kafka would take other keys' messages.
- **Left.** A last part whose other parts were erased before the upgrade was finalized cannot be told from a whole message. It expires with the table's retention.
- **Test.** `test_an_invalid_row_that_is_cut_before_its_key_goes_with_any`, `test_an_erasure_takes_every_part_of_a_long_message`, `Mentions.WhatIsCutOffMayBeAnyKey` and `test_an_erasure_takes_the_last_part_too`.
- **Since then** an erasure asks before it takes a cut row, and one that meets such parts is refused until finalizing. See [the decision](../nothing-on-a-guess.md#before-finalizing).

# A Kafka record of over 1 MiB was set aside in part

**Found by** a model tester of the fixes.

**How it showed.** Of a message with one object of 1.5 MB, the first MiB was kept, and the offset was committed.

**Cause.** The fix of inputs-7 kept whole only a message that could not be read on from. This one gave an invalid record, whose raw text is cut.

**Fix.** A message with such a record is set aside whole, in pieces that end between characters. Its sound records are saved.

**Cost.** None. Pieces that are equal show once, as all rows set aside do.

**Test.** `Decode.ARecordThatIsTooLongIsSetAsideWhole`.

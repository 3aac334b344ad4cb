# A long upload got a broken pipe in place of its 400

- **Found by** a model tester of the clients and connectors
- **How it showed.** A client that reads only after it has sent went on for over 30 s past an invalid row, and never learnt the cause.
- **Cause.** After an early reply, the rest of a body was discarded for 30 s at most.
- **Fix.** A body of stated length is discarded for as long as it keeps coming. One without keeps the limit, or an endless stream would be thrown away for
  ever with its sender none the wiser.
- **Cost.** Such a connection stays longer. It counts as idle, so a crowded port closes it.
- **Test.** test_a_sender_that_reads_only_after_a_long_upload_hears_of_its_invalid_row, which was seen to fail first.

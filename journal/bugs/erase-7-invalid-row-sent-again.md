# An erased invalid row that is sent again is set aside again

- **Found by** a model, while it mended leads-8. It is open.
- **How it showed.** After `erase`, a replay of the same invalid row put its text back into the aside table. Another `erase` removes it.
- **Cause.** The row goes to any partition, and only the key's own partition has its receipt. That is a hash, which cannot be searched for in a text.
- **Fix.** None was tried. The reader could send such a row to its key's partition whenever it can read the key and the time, but a bad time is a common reason to be invalid.
  Dropping every row that mentions the key would lose the next customer's. A keyed hash of each erased text would be exact, and needs a new kind of receipt and invalid rows routed by their text.
- **Test.** test_an_invalid_row_stays_out_when_it_is_sent_again, which is expected to fail.

# A small CSV of long numbers took a node past its memory

- **Found by** a model tester of the clients
- **How it showed.** 74 KB of values like `7e131000` took a node to 609 MiB of 256.
- **Cause.** A step of reading was bounded in text and in cells, and not in what they become. See [drivers-61](drivers-61-growing-numbers-stop-a-reader.md).
- **Fix.** A step ends once its numbers have added 256 KiB. Records are converted 64 at a time, so after one block has added that much, the rest of the input is converted singly. That first block can add 16 MiB.
- **Cost.** Such input is read more slowly.
- **Test.** `test_numbers_that_grow_as_they_are_written_out`, which was seen to fail first.

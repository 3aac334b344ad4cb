# An invalid row that gave its key twice outlived an erasure

- **Found by** a model, testing invalid rows.
- **How it showed.** `{"meter": 4711, "meter": 5}` stayed in the aside table after meter 4711 was erased.
- **Cause.** Only the key's member of a JSON object was searched, and normalizing the text keeps the last of two.
- **Fix.** A text that names the key's column twice is searched whole.
- **Test.** test_an_invalid_row_that_gives_its_key_twice_goes_with_either.

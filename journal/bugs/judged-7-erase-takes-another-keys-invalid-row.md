# An erasure took another key's invalid row

- **Found by** a model, judging the known issues of 0.5.1 again.
- **How it showed.** Erasing meter 4711 also deleted the only copy of meter 9's invalid row, whose reading was 4711.
- **Cause.** An invalid row kept only its text, so any field could be the key.
- **Fix.** It keeps its key if that parses, and only the other rows' text is searched. See [the decision](../purged-means-no-reader.md#invalid-rows).
- **Cost.** The key of each invalid row is printed and parsed once more. Valid rows pay nothing.
- **Test.** test_an_invalid_row_goes_by_its_key_if_that_parses.

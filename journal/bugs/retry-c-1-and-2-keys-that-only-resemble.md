# retry-c-1 and retry-c-2: an erasure misjudged whose invalid JSON row it had

A model tester found both while trying the fix of suspects-7. Erasing the text key `7` took the invalid row of `007` unasked. And a truncated line that spelt its key with escapes, as `J\u00fcrgen`, outlasted the erasure.

**Cause.** `Mentions::key_in` took a match of words, which ignore padding and punctuation, for the row's own key. It undid escapes only in whole objects and in those that were cut at 1 MiB.

**Fix.** A text key is the row's own only if it is equal. The whole members at the start of any broken object are searched too. Both kinds of row are now doubtful, so the call asks.

That still missed a line that broke off within or just after its escaped key (escaped-keys). So escapes are now undone one by one, wherever they are whole, and both spellings are searched. This also finds a key with a tab or a line break in a whole object.

**Test.** `test_a_row_whose_text_only_resembles_a_key_is_doubtful` in `tests/erasure/test_doubtful_rows.py`, and `Mentions.EscapesHideNoKeyWhereverALineBreaksOff`.

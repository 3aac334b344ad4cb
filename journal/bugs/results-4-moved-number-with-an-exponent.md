# A moved number with an exponent was read otherwise than its load reads it

**Found by** a model tester of the fixes.

**How it showed.** With `null=9.9E37`, a restatement after `ADD COLUMN` stored 9.9e37 where the load stores NULL. Into a text column, `1e3` was restated as `1000`. Resends were conflicts, and such a record showed twice among those set aside.

**Cause.** The open column keeps a number's value, and not its spelling.

**Fix.** A number that the open column respells goes with its record as it was written, and is kept if the record is set aside. A restatement reads that, and so does a load during which the column is added.
A record that was restored, or set aside by an earlier release, has no spellings, so its numbers are not moved into text columns. A saved record has none either: a resend with any spelling of its number is a duplicate.

Keeping the spellings once for each write was not chosen: one write may have both `1000` and `1e3` in a field.

**Cost.** The name and text of each such field, in the write and in the aside table.

**Tests.** `test_a_number_with_an_exponent_is_restated_into_text_as_it_was_spelt` and `test_each_late_record_keeps_its_own_spellings`, which both failed before, and `test_a_null_word_with_an_exponent_is_not_restated_as_a_value`.

# A moved number with an exponent was read otherwise than its load reads it

**Found by** a model tester of the fixes.

**How it showed.** With `null=9.9E37`, a restatement after `ADD COLUMN` stored 9.9e37 where the load stores NULL, and resends were conflicts.

**Cause.** The open column keeps a number's value, and not its spelling.

**Fix.** A number that may have been spelt as a null word stays in the open column, and a resend with NULL there is a duplicate.

**Still open:** `1e3` is restated into a text column as `1000`, and its resend is a conflict. Such a record can show twice among those set aside. A fix must store the spelling.

**Cost.** None.

**Tests.** `test_a_null_word_with_an_exponent_is_not_restated_as_a_value`; `test_a_number_with_an_exponent_is_restated_into_text_as_it_was_spelt` is expected to fail.

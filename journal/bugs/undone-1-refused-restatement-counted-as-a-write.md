# A restatement that was refused for lack of disk counted as a write

- **Found by** a model tester of the fix of [room-2](room-2-refused-restatement-did-not-say-try-again.md), which brought it. No release has it.
- **How it showed.** `ROLLBACK` then failed with `0A000`.
- **Cause.** A `CALL` that ends in `57P03` may have taken effect, and the code was changed before that was judged.
- **Fix.** It is changed afterwards.
- **Cost.** None.
- **Test.** `test_a_restatement_is_refused_until_there_is_room` now rolls back too, which was seen to fail.

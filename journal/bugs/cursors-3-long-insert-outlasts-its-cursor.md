# A long INSERT of literals is made though its session's cursor failed

- **Found by** a model, testing the fix of [cursors that saw later writes](tclients-2-cursor-sees-later-writes.md).
- **How it shows.** A write first reads its session's cursors to their ends, and should fail with one that fails. An `INSERT` of over 2 KiB of literals succeeds instead. The cursor's next `FETCH` is an error, so no answer is wrong.
- **Cause.** Such an `INSERT` is first tried as a `COPY`, and any error there sends it the ordinary way. By then the cursor is canceled, and is passed over.
- **Fix.** Only an error in parsing or binding the `COPY`, or in reading the literals, sends it the ordinary way. Those have had no effect. Any later error, and a timeout, is the `INSERT`'s own.
- **Not chosen.** Choosing by the error's code fails, since a cursor can fail with any code. Binding the `COPY` twice would cost every long `INSERT` something.
- **Test.** `test_nor_is_a_long_insert_of_literals`, seen to fail on 0.5.1.

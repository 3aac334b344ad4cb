# A view's reader got hidden rows in error messages

- **Found by** a model tester of access.
- **How it showed.** A reader with `SELECT` on a plain view alone added `name::int = 0`, and the error quoted a row that the view's join, `IN` or `HAVING` hid.
- **Cause.** The view's plan is merged with its reader's, and conditions were pushed below the operators that drop rows.
- **Fix.** If the reader may not read all that the view reads, its plan ends in a barrier. A condition from beyond it moves only in a form that cannot fail,
  judged anew at each operator, since inlining one of the view's own casts can make a harmless comparison fail. The mark goes with it into joins' right sides and
  the inputs of a union. A first idea, never to move what can fail below any join, was dropped: it would turn joins on computed keys into nested loops for
  everybody.
- **Cost.** For such readers, a condition that can fail is tested after the view's joins and groupings, and is no key of the view's own joins.
- **Test.** `Barrier.AViewShowsNoHiddenRowInAnError`: nine shapes of view under seven shapes of reader.

# A comma join with a filter on the cursor lost the cursor

- **Found by** a model tester of the fixes.
- **How it showed.** With `WHERE r.id = s.id AND (... OR cursor IS NOT NULL)`, no row had a cursor, and the join was a cross product.
- **Cause.** The fix of clients-5 kept all terms behind the join if one read the cursor.
- **Fix.** Only that term stays, and later ones that can fail, which it may guard.
- **Cost.** None.
- **Test.** `CursorTest.TheOtherTermsOfThatFilterStillJoin`.

# A subscription lost or repeated its cursor (connectors-1 and forms-2)

- **Found by** a model tester that had not written the code.
- **How it showed.** A join with a watch list dropped each window's last row, and the cursor with it. A client that resumed got finals twice, and never heard of an emptied window. A function that makes several rows of one repeated the cursor.
- **Cause.** The cursor was put on the view's last row, and only a join's stage knew of it, to keep it from being repeated.
- **Fix.** [The stream around all such operators](../cursors-through-operators.md) puts it on the last row that they make. The join's stage is gone.
- **Test.** `test_whoever_resumes_from_each_cursor_has_the_query_over_the_view` reconnects after every window, in ten forms.

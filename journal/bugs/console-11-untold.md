# The console paused and rounded in silence, and called a revoked view's table gone

- **Found by** a model, testing 0.5.0.
- **How it showed.** Selected results stood still behind a dashed line. A tooltip ended 1234567890123 in a zero. After a `REVOKE` on a view, the page said that its table was gone.
- **Cause.** The pause had no words, tooltips had 12 digits, and a table was listed only for its view's sake.
- **Fix.** A paused panel says so. A tooltip has all digits of a whole number that a double holds, and marks any other rounding. The page names the view, and says that it may only be hidden.
- **Cost.** None.
- **Test.** `clients/test_console_says_so.py`.

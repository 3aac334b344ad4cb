# The console changed what it showed in silence

**Found by** a model tester of the console.

**How it showed.** The list of feeds stopped at 200. A chosen window that aged out, or a view that was renamed, gave way to another. A result of 300 columns froze the tab for 8 s.

**Cause.** Each choice fell back to a default.

**Fix.** The page gives the number of feeds, follows a renamed view by its id, and says when a window, view or table is gone. A query shows at most 30,000 values.

**Cost.** None.

**Tests.** `test_the_page_says_what_it_left_out_and_what_changed` in `tests/clients/test_console.py`.

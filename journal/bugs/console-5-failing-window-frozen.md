# An open window that failed kept its old numbers

**Found by** a model tester of the console.

**How it showed.** With `100 / sum(kw)` and a sum of 0, the window froze as plain "provisional", while SQL said "division by zero".

**Cause.** A subscription skipped provisional editions that had an error, so every subscriber kept the last good rows.

**Fix.** Such a revision removes the rows and has the `error`, and a later one brings them back. The status stays `provisional`, since `failed` is for good. SQL's `subscribe()` gives only the removals, because its `error` row means a closed window.

**Cost.** None.

**Tests.** `test_an_open_window_that_fails_says_so_until_it_is_mended` in `tests/clients/test_console.py`.

# The C++ library lost readings of the hour that comes twice

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Six readings with text times such as `2026-10-25 02:00 Europe/Berlin` gave 4 saved, 2 duplicate and no error. The same happened with no zone. `INSERT` refused them.
- **Cause.** `Rows::append` handed text to the value parser with neither of `INSERT`'s checks.
- **Fix.** It calls `refuse_unclear_time` for text in any timestamp column. Keys whose event time `UnzonedTimes` watches are remembered from one flush to the next, as a transaction does, and a repeat is refused.
- **Cost.** A text event time is parsed more than once. A resend of such a key before a flush is refused too. Passes without a zone that a flush separates are still taken for a resend, as in two requests.
- **Test.** `src/client/tests/rows_test.cpp`.

# A span without colons was read as a time with an offset

**Found by** a model tester of the clients and connectors.

**How it showed.** `2026-01-05 1000-1015` was saved as 20:15 UTC. So was the span of inputs-8.

**Cause.** The check for spans looked for a colon.

**Fix.** Two times of four digits are judged as those with colons are.

**Cost.** An offset after a time of four digits needs a `T` before that.

**Test.** The spans in `record_reader_test.cpp`.

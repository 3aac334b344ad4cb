# A native client could store values that their types do not have

**Found by** a model's review of the code.

**How it showed.** A hand-made frame with text that is no UTF-8 was logged and replicated. So were numbers past their precision, impossible times and broken `jsonb`, which readers trust. The library sends none.

**Cause.** Only a frame's structure was checked.

**Fix.** Leaders and relays check the values that clients send, before anything is logged. Nodes are trusted, so restatements and computed values pass. A restore says that it is one, which needs the administrator's right, so a backup with such a value still opens.

**Cost.** A leader unpacks the columns that can be wrong, and parses a client's `jsonb` again. That was not measured. A restore bypasses relays.

**Tests.** `CheckValues` and `FeedTest.AValueThatItsTypeDoesNotHaveIsTakenOnlyFromARestore`.

# statement_timeout counted a client's pauses

- **Found by** a model tester of ad-hoc SQL.
- **How it showed.** A driver's cursor that fetched once a second was cancelled after two seconds, though no fetch was slow.
- **Cause.** The deadline was fixed when the portal started.
- **Fix.** Each further Execute message of a portal starts the time anew.
- **Cost.** None.
- **Test.** `CursorTest.TheTimeoutLeavesOutAClientsPauses`.

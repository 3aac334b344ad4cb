# After the upgrade, a roll-up's own statement was refused

- **Found by** a model tester of the operator's tools.
- **How it showed.** `42P16`, if it ranked within a jsonb value.
- **Cause.** New plans wrap such a value, and plans were compared as stored.
- **Fix.** Both are wrapped before they are compared. The stored plan ranks by value either way.
- **Cost.** None.
- **Test.** As for [tools-17](tools-17-final-changes-in-upgrade.md).

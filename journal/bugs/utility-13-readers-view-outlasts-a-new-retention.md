# A reader's view kept records far beyond a new retention

- **Found by** a model, testing real nodes.
- **How it showed.** A user with only `SELECT` had a view of a year. A retention of 30 days was then accepted, and older records stayed.
- **Cause.** Only the creation of a view compared its window with the retention.
- **Fix.** Shortening a retention, of a table or a roll-up, does too. It is refused while such a view's owner lacks `admin`.
- **Left.** The two checks run with their statements, so a view and a retention that commit at once can pass both.
- **Test.** `RevocationTest.OnlyAnAdministratorsViewKeepsRecordsBeyondANewRetention`.

# A record that was stored was answered `expired`

- **Found by** a model, testing the fixes with kills under a changing retention.
- **How it showed.** A request's first try stored a row, and its leader died before it answered. The retention was shortened, and the second try got `expired`. The client was told that the row was set aside, yet it counted in windows.
- **Cause.** A leader did not look for a row that was past the retention, though records stay until the cutoff passes them.
- **Fix.** It looks as far back as the cutoff, and an equal record is a `duplicate`. Answering "unacknowledged" after a lost reply would only have put the same answer off until the client's own retry.
  Once retention has deleted the record, a resend is `expired` as before.
- **Cost.** Expired rows that are not yet behind the cutoff are searched for, as late ones are.
- **Test.** `ingest/test_resends_past_retention.py`.

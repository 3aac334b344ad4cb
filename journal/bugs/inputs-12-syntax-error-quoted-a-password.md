# A syntax error quoted a password

- **Found by** a model tester of the fixes, as a lead.
- **How it showed.** A `CREATE SUBSCRIPTION` with a missing quote gave an error with its whole connection string. No node logged it, but clients log errors.
- **Cause.** The parser's message quotes the text at which it stopped.
- **Fix.** In a text that makes or alters a user or a subscription, or that mentions a password or `ssl.key`, the message gives the character's number instead.
- **Cost.** Such errors are harder to read.
- **Test.** `test_a_syntax_error_quotes_no_password`, which was seen to fail.

# One crash of another node left an `UPDATE` half done

- **Found by** a model, testing 0.5.0.
- **How it showed.** `40003`, with 985 of 2,000 records changed, though every partition kept its majority.
- **Cause.** An edit without an answer could not be sent again: the repeat could not tell its own work from another session's.
- **Fix.** Edits, and the inserts of upserts, have an identity that the log remembers. See [identities of edits](../edit-identities.md).
- **Cost.** Their entries carry the partition's header, and `ON CONFLICT` no longer goes through relays. Other writes have 2 more bytes to a request.
- **Test.** `test_each_statement_is_made_whole_and_once`, seen to fail on 0.5.0. Two tests in `test_changing_records.py` no longer excuse `40003` or `57P03`.

# An open upload went on after its token had expired

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Rows that a chunked `POST` sent up to 8 s after its token's expiry were saved, with 200, while a new request got 401.
- **Cause.** An upload's login was checked again only when its table's epoch changed, and expiry changes no catalog.
- **Fix.** The login is checked before each batch of the body is sent on, and at its end, before progress moves.
- **Cost.** An upload that outlasts its token fails part way, and must be sent again.
- **Test.** `test_an_open_upload_ends_with_its_token` in `tests/access/test_rights.py`.

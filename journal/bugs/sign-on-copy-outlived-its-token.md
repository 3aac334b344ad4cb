# A COPY went on saving after its token had expired

**Found by** a tester who had not written the code, before any release had single sign-on.

**How it showed.** A `COPY FROM` that began with a token of 3 s saved rows that it sent after 7 s. Left open, it could have written for good.

**Cause.** A write's rights are checked again when the table's epoch changes, and an expiry changes none. HTTP's uploads knew that, and SQL's writer did not.

**Fix.** The writer of stream tables checks the login for each batch, which covers `INSERT ... SELECT` too.
An upload that ends so also challenged with `Basic`, which makes a browser ask for a password. Every reply to a bearer now challenges with `Bearer`.

**Test.** `test_no_row_is_saved_that_comes_after_its_token_has_expired`.

# A syntax error quoted a secret

**Found by** a model, testing 0.5.0.

**How it showed.** `ALTER /* x */ PUBLICATION` with a mistake gave the secret back.

**Cause.** The pattern for statements with secrets allowed only spaces between their keywords.

**Fix.** It allows comments.

**Cost.** None.

**Test.** `tests/access/test_leaks.py::test_a_comment_makes_no_syntax_error_quote_a_secret`, which fails on 0.5.0.

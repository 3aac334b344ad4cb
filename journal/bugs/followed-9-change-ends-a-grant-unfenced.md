# A change that ended a grant on a view waited for no node

- **Found by** a model, testing real nodes.
- **How it showed.** A granted view was given to a user who could not read its table. A cursor on a node that was cut off still gave all its rows.
- **Cause.** The catalog looked for rights that a user loses, and here one only gained. Row policies had since added a rule for a new owner of a plain view, which covers that statement, but no other way.
- **Fix.** `ends_a_grant` compares what each grant on a view gives before and after a change, whatever its kind. That also covers an author whom a restore notes.
- **Cost.** Each change of users or views judges every grant on a view once.
- **Test.** `RevocationTest.AChangeThatEndsAGrantTakesARightWhateverItsKind`.

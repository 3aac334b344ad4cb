# `OWNER TO` and `DROP USER` in one transaction ended all grants on the view

- **Found by** a model tester who had not written the code. Every grantee got `42501`.
- **Cause.** The dropped user was made an author of what he had owned before the whole transaction.
- **Fix.** From layout 9 that goes by what he owns at his step. Until then such a transaction gets `0A000`.
- **Test.** `ValidityTest.ANewOwnerTakesAViewOverWhole`.

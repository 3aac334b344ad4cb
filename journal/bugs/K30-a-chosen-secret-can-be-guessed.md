# A secret that a person chose could be guessed

- **Found by** the project's own list of known issues.
- **How it showed.** A recorded handshake, or the certificate of a cluster from before 0.5.0, let anybody test guesses at the secret.
- **Fix.** [Only a generated secret is taken](../generated-secrets.md), from `init` or `--finalize` on.
- **Test.** `upgrade/test_changing_the_secret.py`, from the released 0.5.1, and `test_an_unsalted_authority_is_replaced_before_finalizing`.

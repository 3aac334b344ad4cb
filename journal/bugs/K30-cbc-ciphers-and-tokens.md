# TLS 1.2 took CBC ciphers, and stored verifiers could sign tokens

- **Found by** a review of the code before 0.3.0.
- **How it showed.** A client that offered only CBC ciphers was served. A backup's or data directory's password verifiers were enough to make HTTP tokens. A
  token cannot be revoked alone, and the public certificate lets anybody test guesses at the cluster's secret.
- **Cause.** The ciphers were OpenSSL's defaults. A token's key came from its user's verifier, and the authority's key comes from the secret alone.
- **Fix.** TLS 1.2 takes only ECDHE with AES-GCM or ChaCha20. A token is now a SCRAM proof of its user and expiry: the node can check it by the verifier,
  but only the password makes one. The first idea, to mix the cluster's secret into the key, would have left clusters without a secret open. As with any
  SCRAM proof, somebody who has both a verifier and one of that user's tokens can make more. **Not mended:** an empty node proves itself by the secret alone,
  so whatever it checks, a guesser can check too, short of a password-authenticated key exchange, which OpenSSL's TLS 1.3 lacks. A guess costs 100,000 hashes,
  and a random secret cannot be guessed. Revoking one token would be a new feature.
- **Cost.** A client with none of those ciphers cannot connect. Tokens of earlier releases end, and issuing one takes a worker a millisecond.
- **Test.** `test_tls_1_2_takes_no_cbc_cipher` and `test_the_stored_catalog_is_not_enough_to_sign_a_token`, which was seen to fail
  first. `test_the_certificate_does_not_confirm_a_guess_at_the_secret` is expected to fail.
- **Since 0.5.0** the rest is mended too: see [secrets and tokens](../secrets-and-tokens.md).
- **Open in 0.5.1.** A cluster that was formed before 0.5.0 keeps its authority, so `test_the_certificate_of_an_upgraded_cluster_confirms_no_guess_at_the_secret` is expected to fail. Guesses against a recorded handshake have no test.

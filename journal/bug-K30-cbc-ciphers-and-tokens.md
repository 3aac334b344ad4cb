# TLS 1.2 took CBC ciphers, and stored verifiers can sign tokens

- **Found by** a review of the code before 0.3.0.
- **How it showed.** A client that offered only CBC ciphers was served. A backup's or data directory's password verifiers are enough to make HTTP tokens,
  a token cannot be revoked alone, and the public certificate lets anybody test guesses at the cluster's secret.
- **Cause.** The ciphers were OpenSSL's defaults. A token's key comes from its user's verifier, and the authority's key from the secret alone.
- **Fix.** TLS 1.2 takes only ECDHE with AES-GCM or ChaCha20. The rest is open, and was not tried: a new key for tokens would end all that are in use.
- **Cost.** A client with none of those ciphers cannot connect.
- **Test.** `test_tls_1_2_takes_no_cbc_cipher`; and `test_the_stored_catalog_is_not_enough_to_sign_a_token`, expected to fail.

# Debian 12's librdkafka cannot log in to Kafka 4 with SCRAM

**Found by** the project's own list of known issues. **The login is still open.**

**How it shows.** The last message of a SCRAM login has the client's nonce twice, which Kafka 4 refuses. Also, only the first certificate of `ssl.certificate.pem` was sent.

**Cause.** Both are librdkafka's, which mended them in 2.6.1 and 2.8.0. Debian 12 has 2.0.2.

**Fix of the chain.** librdkafka reads a whole chain from a file, so the certificates are given to it as a file in memory. Putting the others among the authorities would have trusted them for brokers too.

**Why the login stays.** No setting or callback changes the message, and its proof is computed over the doubled nonce, so it cannot be mended on the way out. Debian 12's own sources, with its updates and security archive, have no later release. The login fails with the broker's error, to which the reader adds this cause and the ways round it. Nothing is lost.

**Cost.** None.

**Tests.** `test_a_whole_chain_of_certificates_is_sent`, which failed before. `test_a_scram_login_returns_the_nonce_as_kafka_4_demands` is expected to fail with such a library.

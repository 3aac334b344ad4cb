# Debian 12's librdkafka cannot log in to Kafka 4 with SCRAM

**Found by** the project's own list of known issues. **It is open.**

**How it shows.** The last message of a SCRAM login has the client's nonce twice, which Kafka 4 refuses. Also, only the first certificate of `ssl.certificate.pem` is sent.

**Cause.** Both are librdkafka's, which mended them in 2.6.1 and 2.8.0. Debian 12 has 2.0.2.

**Why it stays.** No setting changes the message. Putting a chain's other certificates among the authorities would have them sent, but would also trust them for brokers, which only the user may decide.
The login fails with the broker's error, and nothing is lost.

**Test.** `test_a_scram_login_returns_the_nonce_as_kafka_4_demands`, which is expected to fail with such a library.

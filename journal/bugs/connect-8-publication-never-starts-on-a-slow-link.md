# A Kafka publication never started if connecting took over three seconds

- **Found by** a model, reading 0.5.0.
- **How it showed.** With a broker that took 3.4 s to accept a client, nothing was sent in a minute.
- **Cause.** Each try makes a new client, and gave it 3 s for its first answer.
- **Fix.** It gets 10 s, which is also as long as librdkafka waits for a broker's versions.
- **Cost.** A broker that cannot be reached is reported 7 s later.
- **Test.** `test_a_broker_that_is_slow_to_accept_a_client_is_waited_for`.

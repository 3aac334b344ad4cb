# A first pass that is sent twice is taken for the second (open)

- **Found by** a model, testing the fixes to Kafka's local times. It was seen once, on real nodes.
- **How it showed.** A meter sent the first pass of the repeated hour twice, and never the second. Four copies were stored an hour later. 0.5.0 set such messages aside.
- **Cause.** Kafka's messages now follow the rule of loads, which places the hour by the order of rows.
- **Fix.** None was tried, and it has no test yet.

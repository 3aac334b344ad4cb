# Two loads shared a feed

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Two loads from process substitutions ran side by side, and the first to end made the other's rows late.
- **Cause.** The feed was named by the path, /dev/fd/63 for both.
- **Fix.** For a descriptor the name comes from the process, as for standard input.
- **Cost.** None.
- **Test.** test_two_loads_from_the_same_descriptor_have_a_feed_each.

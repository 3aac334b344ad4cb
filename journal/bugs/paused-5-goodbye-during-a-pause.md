# A SQL client's goodbye during a pause moved no progress

- **Found by** a tester of the fixes.
- **How it showed.** The writes of its open transaction did not move the watermark.
- **Cause.** A goodbye is followed by a close, so the fix of core-44 took it for a request that was given up.
- **Fix.** A goodbye with nothing before it is not refused.
- **Test.** `test_a_resumed_node_drops_what_its_clients_gave_up`, which was seen to fail.

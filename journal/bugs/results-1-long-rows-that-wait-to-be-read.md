# results-1: results with long rows passed `--memory`

- **Found by** a model, while it tried the ways out of a node for [the backstop](../memory-backstop.md).
- **How it showed.** 40 clients that each asked for two rows of 7 MB of control characters took a node of 256 MiB to 1,674.
- **Cause.** A few rows were encoded on the event loop however long they were, escapes made them six times as long, and nothing counted the buffer. Over HTTP it also kept its size until the reply ended.
- **Fix.** Rows of over 2 MiB reserve their room from a quarter of the memory, and keep it until they are sent. Over 128 KiB of text is encoded on a worker. The backstop can refuse any encoding, and the buffer is let go once it is sent. That load now peaks at 177 MiB.
- **Cost.** Most of those 40 clients get `53200`.
- **Tests.** `test_results_with_very_long_rows` and `test_the_largest_requests_fail_before_the_node_passes_its_limit`. Both fail without the fix.

# `millrace watch` of a large final stopped its node

- **How it showed.** A final of 2M rows made the node stand still for 1.5 s, so that it lost some partitions. The command then tried the next node, which did the same.
- **Cause.** All the final's messages were taken at once, and encoded on the event loop as one reply.
- **Fix.** A subscriber takes at most 4 MiB at a time.
- **Test.** `LargeViews.ALargeFinalIsTakenAFewMegabytesAtATime`.

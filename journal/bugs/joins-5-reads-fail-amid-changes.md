# Reads of a large joining view fail amid changes of its dimension (open)

- **Found by** a model, testing [the fix of joins-4](joins-4-read-has-half-a-change.md).
- **How it shows.** With 100,000 groups on nodes of 160 MiB, one of 40 reads got `57P03` and another `53200`. None of 51 failed before that fix, but they had thousands of wrong rows.
- **Cause.** Not traced. A read that meets two states of a dimension now starts over.
- **Fix.** None has been tried.
- **Test.** None yet.

# A read has a dimension's change in only part of a window

- **Found by** a model, testing the fixes.
- **How it showed.** Each meter had one row in a colocated dimension, which led to one in a small dimension. While those were updated, 62 of 477 reads of a hopping view had a meter in two groups of one provisional or restated window. 0.5.0 has it too.
- **Cause.** Not traced. The window's panes are probably of different moments.
- **State.** Open.
- **Test.** `views/test_reads_amid_dimension_changes.py`.

# A pipe that ended within a line saved part of a value

**Found by** a model tester.

**How it showed.** A writer was killed, and 12345.678 was saved as 123.

**Cause.** The last line of CSV needs no line end, and the end of a pipe does not show whether its writer finished.

**Fix.** In a pipe, a last line without an end is invalid, unless it closes with a quote. Compressed pipes were spared at first, wrongly: `gzip` ends its output properly when its own writer is killed.

**Cost.** `cat` of a file without a last line end needs `awk 1` instead, or the file's name.

**Tests.** `test_a_pipe_that_ends_within_a_line_saves_no_part_of_a_value`.

# A change of a table's zone ended pipes that did not use it

- **Found by** a model, testing 0.5.0.
- **How it showed.** `millrace feed` exited with "send the rest again", though all its times had offsets.
- **Cause.** The sender did not know whether its rows had used the zone.
- **Fix.** The reader says so. A load that has had a local time still ends.
- **Cost.** Until its first local time, a load parses timestamps that are not ISO 8601 once more.
- **Test.** test_a_pipe_of_times_with_offsets_outlasts_a_change_of_zone.

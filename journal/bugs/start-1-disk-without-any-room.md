# A node does not start on a disk without any room (open)

- **Found by** a model, testing the operator's tools.
- **How it shows.** The node exits with "No space left on device", so retention cannot free the disk. Some room must be made by hand.
- **Cause.** A start begins a new segment of the log, since the last may end in a torn frame. The reserve is only room that the node leaves free, so another program can take it.
- **Fix.** None was tried. A file that holds the reserve would help until that program took its room too. Running without a log would touch every vote.
- **Test.** `test_a_node_starts_and_answers_on_a_disk_without_any_room` is expected to fail.

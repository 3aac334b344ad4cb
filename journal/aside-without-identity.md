# Rows set aside are deduplicated when read

**Problem.** A row set aside must appear once however often it is sent, and is kept by its time of arrival. The LSM
tree finds duplicates cheaply only because the key contains the time that it is sliced by. Here identity is the
content and the slicing time is arrival, so a duplicate could be in any component.

**Options.**

1. Key by content, and search every component on each write. The cost of a write grows with retention, and a sender
   with a wrong clock would slow the partition's healthy traffic.
2. Slice by the record's own event time. Wrong clocks are exactly the rows with scattered times, unparsed rows have
   none, and retention could not drop whole files.
3. Append blindly with a 128-bit digest, and let the reader show the first of each.

**Choice.** The third, by reasoning and not by measurement. Writes never wait. A read takes two passes and 24 bytes for
each distinct row of one partition, and reads of this table are rare. The price is that a sender who repeats a bad
file is stored each time, until retention.

`restate` then needs no deletes either: the partition's header lists the periods moved and the last `aside_at` that each
covered, and the reader hides those rows.

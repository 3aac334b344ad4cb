# A record with 8 MiB of text can take a node past its memory

- **Found by** sending 24 such records at once to a node with 256 MiB, after [the limit on text was raised](export-1-too-long-to-load.md) and before its release.
- **How it shows.** The node's peak was 321 MiB for rows of 8 million commas, and 191 to 245 MiB for JSON with millions of members. Eight headers of as many commas took it to 901 MiB.
- **Cause.** A record reserves four times its text. But a CSV field takes 16 bytes, a heading more, and a JSON member about 50, and the values were measured only once they had been parsed.
- **Fix.** JSON is refused before it is parsed if what it has outside its strings is already more than a record's values can be. A CSV row or header may have 65,535 fields. The JSON loads now peak at 113 to 127 MiB.
- **Not chosen.** Reserving twenty times the text would take most of a small node for one record.
- **Cost.** Ignored fields and repeated keys count towards that bound. No export has them.
- **Test.** `test_long_records_leave_room_for_other_work`.

# A time after a dash was read as an offset

- **Found by** a model tester of the clients and connectors.
- **How it showed.** `05.01.2026 - 10:15` was saved at 10:15 UTC, whatever the zone.
- **Cause.** PostgreSQL takes a date with an offset and no time of day.
- **Fix.** A load refuses a date that has a dash and a number, but no time of day. Reading it as a time would misplace XML's `2026-01-05-05:00`. `COPY` and SQL keep PostgreSQL's reading.
- **Cost.** Such a date with a real offset needs a time.
- **Test.** `test_a_load_stores_no_time_that_its_writer_probably_meant_otherwise`, which was seen to fail.

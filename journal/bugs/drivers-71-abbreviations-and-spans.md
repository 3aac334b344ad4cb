# Some zone abbreviations and spans were saved hours off

- **Found by** a model tester of the clients and connectors.
- **How it showed.** `AST` with `zone=Asia/Riyadh`, `IST` in Dublin's first hour of summer time, `10:00-10:14:59`, `10:00:00-10:15` and `zone=IST` all gave 200 and a wrong time.
- **Cause.** An abbreviation was compared only with the one that the time zone database gives the load's zone at the misread instant, and for many zones that is a number. A span needed as many colons in both times. The zone option took any of PostgreSQL's abbreviations.
- **Fix.** The abbreviation is also looked for in the zone's other season. If the zone has only a number, an abbreviation with another offset is refused, unless it is UTC's or one of Europe's that have one meaning. Uneven spans are refused, and so is an abbreviation as the zone, with the same kind of exception.
- **Cost.** Some input that was read rightly is refused, such as `zone=JST`, or `EST` with `zone=Asia/Dubai`. In a load with no zone, or one with other letters of its own, an abbreviation still means what it does in PostgreSQL. `10:00:00-10:30` is still an offset.
- **Test.** `test_a_load_stores_no_time_that_its_writer_probably_meant_otherwise` and `test_a_load_guesses_at_no_abbreviated_zone_or_uneven_span` in `tests/ingest/test_parsing.py`.

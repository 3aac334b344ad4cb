# Three corners of the calendar differ from PostgreSQL's, and stay so

- **Found by** a model's comparisons with PostgreSQL 15.
- **How it showed.** Where clocks went back across midnight (Newfoundland, Labrador and Casey, before 2012), a daily window differs from `date_trunc`.
  `SGT 2026-02-02` is accepted. A plain view computes in its creator's time zone.
- **Cause.** At St John's, 00:01 became 23:01, so by `date_trunc` a day is two separate stretches of time. A window is one. The date parser does not
  mind where a zone stands. A view's text is bound anew for each reader, in the zone that was stored with it.
- **Fix.** Not made. The first cannot be had while a window is `[start, end)`. The second has one reading, and its parser is that of loads too: refusing
  it would set aside records that are saved today. The third is what the manual has promised, so a change would silently alter the answers of existing
  views, such as daily totals read from another zone.
- **Cost.** None.
- **Test.** `test_calendar_corners_agree`, expected to fail for the first two. `tests/sql/streams/definitions.sql` holds the third as promised.

It was settled later: see [unclear input](../unclear-input.md).

**The oracle was wrong** for the first corner. The manual defines a day as one stretch of time, and PostgreSQL has no `TUMBLE`. `test_a_day_whose_midnight_comes_twice_begins_at_the_first` asserts that.

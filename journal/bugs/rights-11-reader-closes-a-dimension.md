# A reader's view closed a dimension's past

**Found by** a model, testing 0.5.0.

**How it showed.** An administrator's backdated row was then set aside as `late`.

**Cause.** A join needed only `SELECT`, though it puts the dimension under the closed time of the table.

**Fix.** Any commit that gives a dimension a new closing table needs `admin` on the dimension.

**Cost.** The first such join, or the option that closes time, needs that right.

**Test.** `tests/access/test_effects.py::test_only_its_administrator_closes_time_for_a_dimension`, which fails on 0.5.0.

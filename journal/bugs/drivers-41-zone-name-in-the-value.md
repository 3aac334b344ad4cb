# A time that names its zone lost the repeated hour

**Found by** a model tester of the clients and connectors.

**How it showed.** With times such as `2026-10-25 02:15:00 Europe/Berlin`, both passes of the hour took the later time, also under `--zone`. One was a duplicate or a conflict, with no error. A time that spring skips was taken too.

**Cause.** A text counted as clear if its value did not move with the default zone. But a region's name does not say which pass it is.

**Fix.** A time that names the load's zone is a local time like any other, and is placed by its neighbours. One that names another zone is refused if that zone has it twice or never, and so is one in `INSERT`, `seal` or `restate`.
Stated progress takes the earlier time.

**Cost.** A timestamp with letters in it, other than in ISO's form, is parsed once more.

**Tests.** `test_a_time_that_names_its_zone_is_right_or_refused` and `test_insert_refuses_an_unclear_time_that_names_its_zone`, which failed before.

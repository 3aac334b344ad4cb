# Django could not connect

- **Found by** a model, testing 0.5.1 with outside programs.
- **How it showed.** Django 6.0 with its zone set to UTC could run no query. It could on 0.5.0.
- **Cause.** A session without a zone reports `Etc/Universal`. Django corrects that with `SELECT set_config('TimeZone', 'UTC', false)`, which did not exist.
- **Fix.** `set_config` exists. Expressions have no effects, so the binder notes the change, and the statement makes it once its query has given a row.
- **Limit.** It must be a whole column, with constant arguments. Under a `CASE`, or over a column, it is refused, since the binder cannot know whether or how often it runs.
- **Not chosen.** Reporting `UTC` again would let a pooler move local times.
- **Test.** `sql/test_set_config.py` and `clients/test_django.py`, seen to fail on 0.5.1. Debian's Django 3.2 still uses `SET TIME ZONE`, so that test sends the later statement itself.

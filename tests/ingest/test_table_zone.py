"""A table's zone places the local times that are stored in it, alike by every way in, and does no more."""

import json
from collections.abc import Iterator
from contextlib import closing
from datetime import datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import psycopg
import pytest

from harness.broker import Broker
from harness.cluster import Cluster, eventually
from harness.meters import Meters
from harness.pooler import running_pooler
from harness.postgres import Connection, ask
from harness.topics import Topic

BERLIN = ", zone = 'Europe/Berlin', allowed_lateness = 'forever'"
HOURS = "generate_series(timestamptz '2025-03-28 00:00Z', '2025-04-02 00:00Z', '1 hour') AS hours(ts)"
LOCAL = "generate_series(timestamp '2025-03-28', '2025-03-29', '1 hour') AS staged(lt)"
DAYS = "generate_series(timestamptz '2025-03-28', '2025-04-02', '1 day') AS days(ts)"


@pytest.fixture
def table(shared_cluster: Cluster) -> str:
    return Meters(shared_cluster[0], BERLIN, view=False, partitions=1).table


@pytest.fixture
def session(shared_cluster: Cluster) -> Iterator[Connection]:
    with shared_cluster[0].connect() as connection:
        yield connection


@pytest.mark.parametrize("query", [
    f"SELECT 1, ts, 0 FROM {HOURS} WHERE ts < '2025-04-01Z'",
    f"SELECT 1, ts, 0 FROM {HOURS} WHERE ts IN ('2025-03-29Z', '2025-03-30Z')",
    f"SELECT 1, date_trunc('hour', ts) + interval '5 minutes', extract(year FROM ts)::int FROM {HOURS}",
    "SELECT 1, ts" + " + interval '1 minute'" * 30 + f", 0 FROM {HOURS}",
    f"SELECT 1, min(ts), count(*) FROM {HOURS} GROUP BY date_trunc('day', ts, 'UTC')",
    f"WITH w AS MATERIALIZED (SELECT ts FROM {HOURS} WHERE ts < now() - interval '1 hour') "
    "SELECT 1, ts, 0 FROM w UNION SELECT 2, ts, 0 FROM w"])
def test_an_insert_stores_what_its_query_gives_alone(session: Connection, table: str, query: str) -> None:
    assert not ask(session, f"INSERT INTO {table} {query}").error
    stored = ask(session, f"SELECT meter, ts, kw::int FROM {table}").rows
    assert stored and sorted(stored) == sorted(ask(session, query).rows)


@pytest.mark.parametrize("query", [
    f"SELECT 1, date_trunc('day', ts) FROM {HOURS} GROUP BY 2",
    f"SELECT 1, date_trunc('day', ts) + interval '1 hour' FROM {HOURS} GROUP BY date_trunc('day', ts)",
    f"SELECT 1, ts::date FROM {HOURS}",
    f"SELECT 1, ts + interval '1 month' FROM {HOURS}",
    f"SELECT 1, current_date FROM {HOURS}",
    f"SELECT 1, ts FROM {HOURS} WHERE ts < '2025-04-01'",
    f"SELECT 1, ts FROM {HOURS} WHERE ts::date = '2025-04-01'",
    f"SELECT 1, ts, extract(hour FROM ts) FROM {HOURS}",
    f"SELECT 1, min(ts) FROM {HOURS} GROUP BY date_trunc('day', ts)",
    f"SELECT 1, CASE WHEN ts < '2025-04-01' THEN ts ELSE ts + interval '1 s' END FROM {HOURS}",
    f"WITH w AS MATERIALIZED (SELECT ts FROM {HOURS} WHERE ts < '2025-04-01') "
    "SELECT 1, ts FROM w UNION SELECT 2, ts FROM w",
    f"SELECT 1, lt FROM {LOCAL} WHERE lt > (SELECT min(ts) FROM {HOURS})",
    f"SELECT 1, lt FROM {LOCAL} JOIN {HOURS} ON lt = ts",
    f"SELECT 1, '2025-03-28' WHERE NOT EXISTS (SELECT FROM {HOURS} WHERE ts = '2025-03-28')",
    f"SELECT 1, ts FROM {DAYS} WHERE ts NOT IN ('2025-03-29', '2025-03-30')",
    f"SELECT 1, ts FROM {DAYS} WHERE ts = ANY('{{2025-03-29, 2025-03-30}}')",
    f"SELECT 1, ts FROM {DAYS} WHERE ts = ANY('{{2025-03-29, 2025-03-30}}'::timestamptz[])",
    "SELECT 1, t FROM generate_series(timestamptz '2025-03-28Z', '2025-04-02Z', '1 day') t",
    f"SELECT 1, t FROM generate_series((SELECT min(lt::timestamptz) FROM {LOCAL}), '2025-04-02Z', '1 d') t",
    "SELECT 1, t FROM (VALUES (timestamptz '2025-04-01 01:00')) AS v(t) WHERE t > '2025-04-01'"])
def test_a_time_that_the_two_zones_give_differently_needs_a_stated_one(session: Connection, table: str,
                                                                       query: str) -> None:
    refusal = ask(session, f"INSERT INTO {table} {query}")
    assert refusal.error == "22007" and "SET TimeZone" in refusal.message
    assert not ask(session, f"TABLE {table}").rows
    session.execute("SET TimeZone = 'Europe/Berlin'")
    assert not ask(session, f"INSERT INTO {table} {query}").error


def test_a_list_of_values_is_computed_in_the_tables_zone(session: Connection, table: str) -> None:
    insert = f"""INSERT INTO {table} VALUES (1, current_date), (2, now() - interval '6 months'),
                 (3, timestamptz '2025-07-01Z' - interval '6 months')"""
    assert not ask(session, f"{insert}; SET TimeZone = 'Europe/Berlin'; {insert}").error
    assert len(ask(session, f"TABLE {table}").rows) == 3


def test_given_local_times_are_still_placed_by_the_table(session: Connection, table: str) -> None:
    into = f"INSERT INTO {table} (meter, ts, kw, seen)"
    for statement in [
            f"ALTER TABLE {table} ADD COLUMN seen timestamptz",
            f"{into} SELECT 1, '2025-04-01', count(*), '2025-04-01' FROM {HOURS} WHERE ts < '2025-04-01Z'",
            f"{into} SELECT 2, t, 0, t FROM generate_series(timestamptz '2025-03-30', '2025-03-31', '1 d') t",
            f"{into} VALUES (3, localtimestamp, 0, now())",
            f"PREPARE p AS {into} VALUES (4, $1, 0, now()); EXECUTE p(localtimestamp)"]:
        session.execute(statement.encode())
    assert ask(session, f"SELECT meter FROM {table} WHERE seen <> ts").rows == []
    assert ask(session, f"SELECT ts, kw::int FROM {table} WHERE meter < 3 ORDER BY 1").rows == [
        ("2025-03-29 23:00:00+00", "0"), ("2025-03-30 22:00:00+00", "0"), ("2025-03-31 22:00:00+00", "96")]


@pytest.mark.parametrize("zone", ["DEFAULT", "'Europe/Berlin'"])
def test_no_expression_stores_a_time_that_comes_twice(session: Connection, table: str, zone: str) -> None:
    twice, into = "2025-10-26 02:30", f"INSERT INTO {table} SELECT 1,"
    session.execute(f"SET TimeZone = {zone}; PREPARE p AS {into} coalesce($1, now())".encode())
    for time in ["raw::timestamptz", "to_timestamp(raw, 'YYYY-MM-DD HH24:MI')",
                 "coalesce(raw::timestamp, now())", "raw::timestamp AT TIME ZONE 'Europe/Berlin'",
                 "make_timestamptz(2025, 10, 26, 2, 30, 0, 'Europe/Berlin')", "max(raw::timestamptz)",
                 f"now() WHERE false UNION ALL SELECT 1, '{twice}'"]:
        assert "comes twice" in ask(session, f"{into} {time} FROM (VALUES ('{twice}')) v(raw)").message, time
    assert "comes twice" in ask(session, f"EXECUTE p('{twice}')").message
    with pytest.raises(psycopg.DataError, match="comes twice"):
        session.execute(f"{into} coalesce(%s, now())".encode(), [twice])
    assert not ask(session, f"TABLE {table}").rows


def test_a_pooler_keeps_each_clients_zone_or_its_lack(shared_cluster: Cluster, table: str,
                                                      monkeypatch: pytest.MonkeyPatch) -> None:
    with running_pooler(shared_cluster[0]) as pooler:
        for meter, zone in enumerate([None, "Asia/Tokyo", None, "Etc/UTC", None]):
            monkeypatch.delenv("PGTZ", raising=False)
            if zone:
                monkeypatch.setenv("PGTZ", zone)
            with psycopg.connect(pooler, autocommit=True) as client:
                client.execute(f"INSERT INTO {table} VALUES ({meter}, '2025-07-01 12:00')".encode())
    stored = shared_cluster[0].sql(f"SELECT ts FROM {table} ORDER BY meter")
    assert [time.hour for time, in stored] == [10, 3, 10, 12, 10]


# One meter's half hours through the night in which Berlin's clocks go back.
NIGHT = [datetime(2025, 10, 25, 22, tzinfo=timezone.utc) + step * timedelta(minutes=30) for step in range(14)]
# The hour that comes twice has two times in each pass, and its end.
CLEAR = NIGHT[:4] + NIGHT[9:]
STREAMS = ["feed", "http", "copy", "pooled copy", "kafka"]
STATEMENTS = ["values", "select", "pooled values"]


def load(cluster: Cluster, way: str, times: list[datetime], stated: str = "") -> tuple[str, list[datetime]]:
    """Sends them as local times, with the `stated` pass. Gives the error or the causes of invalid rows, and
    the times that are stored, in the order of sending."""
    rows = [(f"{time.astimezone(ZoneInfo('Europe/Berlin')):%F %T}", kw) for kw, time in enumerate(times)]
    csv = "meter,ts,kw\n" + "".join(f"1,{local},{kw}\n" for local, kw in rows)
    values = "VALUES " + ", ".join(f"(1, '{local}', {kw})" for local, kw in rows)
    with closing(Broker()) as broker, running_pooler(cluster[0]) as pooler:
        topic, error = Topic(cluster[0], broker, 1, BERLIN), ""
        with psycopg.connect(pooler, autocommit=True) as other:
            other.execute("SET TimeZone = 'Asia/Tokyo'")
        with psycopg.connect(pooler if "pooled" in way else cluster[0].dsn, autocommit=True) as client:
            if way == "feed":
                flags = ["--hold", "--repeated-hour", stated] if stated else []
                cluster.run("feed", topic.table, "--on-error", "aside", *flags, input=csv)
            elif way == "http":
                parameters = {"on_error": "aside", "repeated_hour": stated}
                eventually(lambda: topic.post(csv, "text/csv", **parameters).status in (200, 207))
            elif way == "kafka":
                broker.produce(topic.table, 0, (json.dumps({"meter": 1, "ts": t, "kw": k}) for t, k in rows))
                topic.subscribe(stated and f", repeated_hour = '{stated}'")
                eventually(lambda: topic.committed() == len(rows))
            elif "copy" in way:
                command = f"COPY {topic.table} (meter, ts, kw) FROM STDIN (FORMAT csv, HEADER"
                command += f", repeated_hour {stated})" if stated else ")"
                with client.transaction():
                    client.execute("SET LOCAL millrace.on_error = 'aside'")
                    with client.cursor().copy(command.encode()) as copy:
                        copy.write(csv)
            else:
                staged = f"SELECT m, raw::timestamptz, kw FROM ({values}) AS v(m, raw, kw)"
                answer = ask(client, f"INSERT INTO {topic.table} {staged if way == 'select' else values}")
                error = answer.error or ""
        error += "".join(cause for cause, in topic.aside("aside_cause"))
        return error, [time for time, in cluster[0].sql(f"SELECT ts FROM {topic.table} ORDER BY kw")]


@pytest.mark.parametrize("way", [*STREAMS, *STATEMENTS])
def test_clear_local_times_give_the_same_records_by_every_way_in(shared_cluster: Cluster, way: str) -> None:
    assert load(shared_cluster, way, CLEAR) == ("", CLEAR)


@pytest.mark.parametrize("way", STATEMENTS)
def test_an_insert_refuses_the_repeated_hour(shared_cluster: Cluster, way: str) -> None:
    assert load(shared_cluster, way, NIGHT) == ("22007", [])


@pytest.mark.parametrize("way", STREAMS)
def test_the_repeated_hour_is_invalid_and_its_cause_names_the_remedies(shared_cluster: Cluster,
                                                                       way: str) -> None:
    causes, stored = load(shared_cluster, way, NIGHT)
    assert stored == CLEAR
    option = "--repeated-hour" if way == "feed" else "repeated_hour"
    assert causes.count("comes twice") == causes.count("with its offset") == causes.count(option) == 5


@pytest.mark.parametrize("way, stated", [(way, stated) for way in ("feed", "http", "copy", "kafka")
                                         for stated in ("first", "second", "in_order")][:-1])
def test_a_load_can_state_the_pass(shared_cluster: Cluster, way: str, stated: str) -> None:
    times = [time for time in NIGHT if time.hour != {"first": 1, "second": 0}.get(stated)]
    assert load(shared_cluster, way, times, stated) == ("", times)


@pytest.mark.parametrize("command, refusal", [
    ("COPY {} FROM STDIN (repeated_hour third)", "must be first, first_ends, second or in_order"),
    ("COPY {} (meter) FROM STDIN (repeated_hour in_order)", "needs the event time"),
    ("COPY {} TO STDOUT (repeated_hour first)", "only for COPY FROM"),
    ("CREATE SUBSCRIPTION s CONNECTION 'bootstrap.servers=127.0.0.1:1' PUBLICATION t "
     "WITH (table = {}, enabled = false, repeated_hour = in_order)", "needs a whole file")])
def test_a_pass_that_cannot_apply_is_refused(session: Connection, table: str, command: str,
                                             refusal: str) -> None:
    assert refusal in ask(session, command.format(table)).message


def test_three_times_that_read_the_same_backwards_need_a_neighbour(shared_cluster: Cluster) -> None:
    meters = Meters(shared_cluster[0], BERLIN, view=False, partitions=1)

    def post(*times: str) -> str:
        rows = "".join(f"1,2025-10-26 {time},{kw}\n" for kw, time in enumerate(times))
        reply = meters.post("meter,ts,kw\n" + rows, "text/csv", repeated_hour="in_order")
        return str(reply.json().get("error"))

    assert "comes twice" in post("02:00", "02:30", "02:00") and meters.count() == 0
    assert post("01:30", "02:00", "02:30", "02:00") == "None" and meters.count() == 4

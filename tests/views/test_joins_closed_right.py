"""AS_OF(..., closed => 'right'), for readings that are stamped at the end of their interval."""

import itertools
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.erasure import previous_release, upgrade
from harness.known import known_issue, where_it_shows
from harness.meters import at, next_with, subscribe

_numbers = itertools.count()


class Bills:
    """Meter 1 uses 1 kWh in each minute. The price is 10 in the first minute, 20 in the second, and so on."""

    def __init__(self, node: Node, is_colocated: bool) -> None:
        self.node, self.name = node, f"bills_{next(_numbers)}"
        self.sql("""CREATE TABLE {t} (meter int, ts timestamptz, kwh int, PRIMARY KEY (meter, ts))
                    WITH (event_time = 'ts', partitions = 2)""")
        self.sql(f"""CREATE TABLE {{t}}_price (meter int, since timestamptz, cents int,
                     PRIMARY KEY (meter, since))
                     WITH (valid_from = 'since'{", colocate_with = '{t}'" if is_colocated else ""})""")
        for minute in range(4):
            self.sql(f"INSERT INTO {{t}}_price VALUES (1, '{at(60 * minute)}', {10 * minute + 10})")
        self.sql("INSERT INTO {t} VALUES " + ", ".join(f"(1, '{at(60 * end)}', 1)" for end in (1, 2, 3)))

    def sql(self, statement: str) -> list[tuple[Any, ...]]:
        return self.node.sql(statement.replace("{t}", self.name))

    def query(self, closed: str) -> str:
        return f"""SELECT window_start, sum(kwh * cents) AS cents
                   FROM TUMBLE({{t}}, ts, '1 minute', closed => 'right')
                   JOIN AS_OF({{t}}_price, ts{closed}) USING (meter) GROUP BY 1"""

    def create(self, side: str, options: str = "") -> None:
        query = self.query(f", closed => '{side}'")
        self.sql(f"CREATE MATERIALIZED VIEW {{t}}_{side} {options} AS {query}")

    def cents(self, source: str) -> list[int]:
        return [cents for cents, in self.sql(f"SELECT cents FROM {source} AS bill ORDER BY window_start")]

    def change_second_price(self, cents: int) -> None:
        self.sql(f"UPDATE {{t}}_price SET cents = {cents} WHERE since = '{at(60)}'")


@pytest.fixture(params=[False, True], ids=["small", "colocated"])
def bills(shared_cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[Bills]:
    bills = Bills(shared_cluster[0], request.param)
    yield bills
    bills.sql("DROP TABLE {t} CASCADE")


def test_queries_and_views_take_the_side_that_they_name(bills: Bills) -> None:
    for side, cents in ("right", [10, 20, 30]), ("left", [20, 30, 40]):
        bills.create(side)
        query = bills.query(f", closed => '{side}'")
        assert bills.cents(f"({query})") == bills.cents(f"{{t}}_{side}") == cents
        assert ("Look up" in (plan := str(bills.sql(f"EXPLAIN {query}")))) and \
            ("as of ts, closed on the right" in plan) == (side == "right")
    [(definition,)] = bills.sql("SELECT definition FROM millrace.views WHERE view_name = '{t}_right'")
    assert "_price, ts, closed => 'right')" in definition
    assert bills.sql(f"SELECT cents FROM AS_OF({{t}}_price, '{at(60)}', closed => 'right')") == [(10,)]
    assert bills.sql("""SELECT (SELECT cents FROM AS_OF({t}_price, r.ts, closed => 'right') p
                                WHERE p.meter = r.meter) FROM {t} r ORDER BY ts""") == [(10,), (20,), (30,)]


@pytest.mark.parametrize("options", ["", "WITH (retention = '1 year')"], ids=["view", "rollup"])
def test_a_backdated_change_restates_just_the_interval_that_it_prices(bills: Bills, options: str) -> None:
    bills.create("right", options)
    bills.sql(f"CALL seal('{{t}}', '{at(600)}')")
    with subscribe(bills.node, view=f"{bills.name}_right", emit="final", since=at(0)) as messages:
        next_with(messages, status="final", window_end=at(180))
        bills.change_second_price(25)
        assert bills.sql("SELECT cents, window_status FROM {t}_right ORDER BY window_start") == \
            [(10, "final"), (25, "restated"), (30, "final")]
        restated = next_with(messages, status="restated")
        assert (restated["window_end"], restated["rows"][0]["cents"]) == (at(120), 25)

    bills.create("left", options)
    assert bills.cents("{t}_left") == [25, 30, 40]
    bills.change_second_price(26)
    assert (bills.cents("{t}_right"), bills.cents("{t}_left")) == ([10, 26, 30], [26, 30, 40])


def test_open_windows_follow_a_change(bills: Bills) -> None:
    bills.create("right")
    for cents in range(21, 26):
        bills.change_second_price(cents)
        assert bills.cents("{t}_right") == [10, cents, 30]


def test_summaries_of_hours_give_what_the_records_do(bills: Bills) -> None:
    day = "timestamptz '2026-01-01Z'"
    bills.sql(f"""INSERT INTO {{t}} SELECT m, {day} + s * interval '10 seconds', 1
                  FROM generate_series(2, 21) m, generate_series(0, 3600) s""")
    bills.sql(f"""INSERT INTO {{t}}_price
                  SELECT m, {day} + h * interval '1 hour' + m % 2 * interval '30 minutes', h
                  FROM generate_series(2, 21) m, generate_series(0, 9, 3) h""")
    bills.sql("VACUUM {t}")
    total = """SELECT sum(kwh * cents), count(*) FROM {t} JOIN AS_OF({t}_price, %s) USING (meter)"""
    expected = bills.sql(total % "ts - interval '1 microsecond'")
    assert expected != bills.sql(total % "ts")

    def uses_summaries() -> bool:
        query = total % "ts, closed => 'right'"
        assert bills.sql(query) == expected
        return "summar" in str(bills.sql(f"EXPLAIN {query}")).lower()

    eventually(uses_summaries)


@pytest.mark.parametrize("statement", [
    "{query}",
    "CREATE VIEW {t}_v AS {query}",
    "CREATE MATERIALIZED VIEW {t}_v AS {query}",
    """SELECT * FROM (SELECT meter, ts AS stamp FROM TUMBLE({t}, ts, '1 hour', closed => 'right')) r
       JOIN AS_OF({t}_price, r.stamp) USING (meter)""",
    """WITH priced AS (SELECT ts AS stamp, cents FROM {t} JOIN AS_OF({t}_price, ts) USING (meter))
       SELECT * FROM TUMBLE(priced, stamp, '1 hour', closed => 'right')""",
    "SELECT * FROM TUMBLE({t}_priced, stamp, '1 hour', closed => 'right')",
    "CREATE VIEW {t}_v AS SELECT * FROM TUMBLE({t}_priced, stamp, '1 hour', closed => 'right')",
    "SELECT * FROM {t}_hours JOIN AS_OF({t}_price, stamp) USING (meter)",
    "SELECT * FROM {t}_hours AS h (meter, other) JOIN AS_OF({t}_price, other) USING (meter)",
    """SELECT * FROM (SELECT meter, ts FROM TUMBLE({t}, ts, '1 hour', closed => 'right')) r (meter, stamp)
       JOIN AS_OF({t}_price, stamp) USING (meter)""",
    """SELECT * FROM TUMBLE({t}, ts, '1 hour', closed => 'right') r (meter, stamp)
       JOIN AS_OF({t}_price, stamp) USING (meter)""",
    """WITH priced (stamp) AS (SELECT ts FROM {t} JOIN AS_OF({t}_price, ts) USING (meter))
       SELECT * FROM TUMBLE(priced, stamp, '1 hour', closed => 'right')""",
    """WITH priced AS (SELECT ts::timestamptz AS stamp FROM {t} JOIN AS_OF({t}_price, ts) USING (meter))
       SELECT * FROM TUMBLE(priced, stamp, '1 hour', closed => 'right')""",
    """WITH priced AS (SELECT now() AS stamp
                       UNION ALL SELECT ts FROM {t} JOIN AS_OF({t}_price, ts) USING (meter))
       SELECT * FROM TUMBLE(priced, stamp, '1 hour', closed => 'right')""",
    """SELECT * FROM HOP({t}, ts, '1 hour', '2 hours', closed => 'right') r
       WHERE EXISTS (SELECT FROM AS_OF({t}_price, r.ts) p WHERE p.meter = r.meter)"""])
def test_a_join_beside_such_a_window_must_name_its_side(shared_cluster: Cluster, statement: str) -> None:
    bills = Bills(shared_cluster[0], False)
    bills.sql("CREATE VIEW {t}_priced (stamp) AS SELECT ts FROM {t} JOIN AS_OF({t}_price, ts) USING (meter)")
    bills.sql("""CREATE VIEW {t}_hours (meter, stamp) AS
                 SELECT meter, ts FROM TUMBLE({t}, ts, '1 hour', closed => 'right')""")
    with pytest.raises(psycopg.errors.InvalidParameterValue,
                       match=r"AS_OF\(\w+, \w+, closed => 'right'\).* AS_OF\(\w+, \w+, closed => 'left'\)"):
        bills.sql(statement.replace("{query}", bills.query("")))


@pytest.mark.parametrize("replacement, above", [
    ("SELECT meter, ts FROM {t} JOIN AS_OF({t}_price, ts%s) USING (meter)",
     "SELECT ts FROM TUMBLE({t}_middle, ts, '1 hour', closed => 'right')"),
    ("SELECT meter, ts FROM {t}_priced",
     "SELECT ts FROM TUMBLE({t}_middle, ts, '1 hour', closed => 'right')"),
    ("SELECT meter, ts FROM TUMBLE({t}, ts, '1 hour', closed => 'right')",
     "SELECT cents FROM {t}_middle JOIN AS_OF({t}_price, ts%s) USING (meter)")])
def test_replacing_a_view_cannot_bring_them_together(shared_cluster: Cluster, replacement: str,
                                                     above: str) -> None:
    def replace(side: str) -> None:
        bills = Bills(shared_cluster[0], False)
        bills.sql(f"CREATE VIEW {{t}}_priced AS SELECT meter, ts FROM {{t}} JOIN AS_OF({{t}}_price, ts{side})"
                  " USING (meter)")
        bills.sql("CREATE VIEW {t}_inner AS SELECT meter, ts FROM {t}")
        bills.sql("CREATE VIEW {t}_middle AS SELECT * FROM {t}_inner")
        bills.sql("CREATE VIEW {t}_top AS " + above.replace("%s", side))
        bills.sql("CREATE OR REPLACE VIEW {t}_inner AS " + replacement.replace("%s", side))

    replace(", closed => 'right'")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="AS_OF must say which row"):
        replace("")


def test_views_of_the_previous_release_keep_their_joins(make_cluster: Callable[..., Cluster]) -> None:
    cluster = previous_release(make_cluster())
    bills = Bills(cluster[0], True)
    bills.sql("CREATE MATERIALIZED VIEW {t}_saved WITH (retention = '1 year') AS " + bills.query(""))
    bills.sql("CREATE VIEW {t}_plain AS " + bills.query(""))
    bills.sql("CREATE VIEW {t}_priced AS SELECT ts, cents FROM {t} JOIN AS_OF({t}_price, ts) USING (meter)")
    bills.sql("""CREATE VIEW {t}_nested AS SELECT window_start, cents
                 FROM TUMBLE({t}_priced, ts, '1 minute', closed => 'right')""")
    bills.sql(f"CALL seal('{{t}}', '{at(600)}')")
    upgrade(cluster)
    bills.create("right")
    bills.change_second_price(25)
    assert [bills.cents(f"{{t}}_{view}") for view in ("saved", "plain", "nested")] == 3 * [[25, 30, 40]]
    assert bills.cents("{t}_right") == [10, 25, 30]


def test_an_erasure_ends_the_bills_through_its_time_and_spares_the_later_ones(
        shared_cluster: Cluster) -> None:
    bills = Bills(shared_cluster[0], True)
    bills.create("right")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match=f"give {at(120)[:19]}.000001Z"):
        bills.sql(f"""CALL erase('{{t}}', '{{"meter": 1}}', before => '{at(120)}')""")
    assert bills.cents("{t}_right") == [10, 20, 30]
    bills.sql(f"""CALL erase('{{t}}', '{{"meter": 1}}', before => '{at(120.000001)}')""")
    assert bills.sql("SELECT count(*) FROM {t}") == [(1,)]
    assert bills.cents("{t}_right") == [30]


@known_issue("erase-edge: nothing tells an erasure of a query's join that is closed on the right")
def test_a_reading_that_an_erasure_spares_is_still_billed_by_a_query(shared_cluster: Cluster) -> None:
    bills = Bills(shared_cluster[0], True)
    with suppress(psycopg.errors.InvalidParameterValue):
        bills.sql(f"""CALL erase('{{t}}', '{{"meter": 1}}', before => '{at(120)}')""")
    query = bills.query(", closed => 'right'")
    billed, stored = bills.cents(f"({query})"), bills.sql("SELECT * FROM {t}")
    with where_it_shows():
        assert len(billed) == len(stored)


def test_a_join_by_another_time_need_not(shared_cluster: Cluster) -> None:
    bills = Bills(shared_cluster[0], False)
    for time, total in ("now()", 120), ("window_start", 60):
        assert bills.sql(f"""SELECT sum(cents) FROM TUMBLE({{t}}, ts, '1 minute', closed => 'right')
                             JOIN AS_OF({{t}}_price, {time}) USING (meter)""") == [(total,)]
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="'left' or 'right'"):
        bills.sql("SELECT * FROM AS_OF({t}_price, now(), closed => 'both')")


@pytest.mark.parametrize("join", ["a ASOF JOIN b", "a asof LEFT JOIN b", "a x ASOF JOIN b",
                                  "a LEFT ASOF JOIN b", "(SELECT 1) ASOF JOIN b",
                                  "c CROSS JOIN a ASOF JOIN b"])
def test_asof_join_shows_what_to_write(shared_cluster: Cluster, join: str) -> None:
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"JOIN AS_OF\("):
        shared_cluster[0].sql(f"SELECT * FROM {join} ON true")

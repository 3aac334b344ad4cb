"""A client keeps a copy of what a query over subscribe() selects, by the rules of the manual."""

import random
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster
from harness.meters import Meters, at, reading

COLUMNS = "window_end, meter, kw, window_status, revision, removed, whole"
SOURCE = "subscribe({view}, emit => '{emit}', since => '{since}')"


class Copy:
    def __init__(self, connection: psycopg.Connection[Any]) -> None:
        self.connection = connection
        self.rows: dict[tuple[Any, int], int] = {}
        self.message: tuple[Any, int] | None = None

    def fetch(self) -> tuple[Any, ...]:
        row = self.connection.execute("FETCH news").fetchall()[0]
        end, meter, kw, _, revision, removed, whole = row
        if whole and self.message != (end, revision):
            self.rows = {key: had for key, had in self.rows.items() if key[0] != end}
        self.message = end, revision
        if removed:
            self.rows.pop((end, meter), None)
        elif meter is not None:
            self.rows[end, meter] = kw
        return tuple(row)

    def await_loads(self, *loads: int) -> None:
        while sorted(self.rows.values()) != sorted(loads):
            self.fetch()


@pytest.fixture
def meters(shared_cluster: Cluster) -> Iterator[Meters]:
    made = Meters(shared_cluster[0], ", allowed_lateness = 'forever'")
    made.node.sql(f"""CREATE TABLE {made.table}_limits (meter bigint PRIMARY KEY, most int);
                      INSERT INTO {made.table}_limits VALUES (1, 100), (2, 100)""")
    made.save(reading(1, 5, 200), reading(2, 5, 300), reading(3, 15, 1), reading(1, 25, 400),
              reading(3, 25, 1), progress=at(30))
    yield made
    made.node.sql(f"DROP TABLE {made.table}, {made.table}_limits CASCADE")


@contextmanager
def follow(meters: Meters, emit: str, query: str) -> Iterator[Copy]:
    source = SOURCE.format(view=meters.view, emit=emit, since=at(0))
    limits = f"{meters.table}_limits"
    with meters.node.connect() as connection:
        connection.execute("SET statement_timeout = '60s'")
        text = query.format(columns=COLUMNS, source=source, table=meters.table, limits=limits)
        connection.execute(f"DECLARE news CURSOR FOR {text}".encode())
        yield Copy(connection)


@pytest.mark.parametrize("emit, query", [
    ("changes", "SELECT {columns} FROM {source} WHERE kw > 100"),
    ("final", "SELECT {columns} FROM {source} WHERE kw > 100"),
    ("changes", "SELECT {columns} FROM {source} WHERE kw > 100 OR cursor IS NOT NULL"),
    ("changes", "WITH s AS (SELECT {columns}, kw * 2 AS twice FROM {source}) "
                "SELECT {columns} FROM (TABLE s) t WHERE twice > 200 AND window_status <> 'provisional'"),
    ("changes", "SELECT {columns} FROM {source} WHERE kw > (SELECT count(*) + 100 FROM {table})"),
    ("changes", "SELECT {columns} FROM {source} JOIN {limits} USING (meter) WHERE kw > 100"),
    ("changes", "SELECT * FROM (SELECT {columns} FROM {source} LIMIT ALL OFFSET 0) s WHERE kw > 100"),
    ("final", "SELECT {columns} FROM {source} JOIN {limits} USING (meter) WHERE kw > most"),
    ("final", "SELECT {columns} FROM {source} WHERE kw > (SELECT min(most) FROM {limits})")])
def test_a_row_that_stops_passing_leaves_the_copy(meters: Meters, emit: str, query: str) -> None:
    with follow(meters, emit, query) as copy:
        copy.await_loads(200, 300, 400)
        meters.node.sql(f"UPDATE {meters.table} SET kw = 5 WHERE meter = 1")
        copy.await_loads(300)


@pytest.mark.parametrize("condition", ["WHERE meter < 3", "JOIN {limits} USING (meter)"])
def test_a_notice_comes_only_if_a_window_may_have_lost_its_last_row(meters: Meters, condition: str) -> None:
    with follow(meters, "final", "SELECT {columns} FROM {source} " + condition) as copy:
        assert [copy.fetch()[2] for _ in range(3)] == [200, 300, 400]
        meters.node.sql(f"DELETE FROM {meters.table} WHERE meter = 1")
        assert [copy.fetch()[1:] for _ in range(2)] == [(2, 300, "restated", 2, False, True),
                                                        (None, None, "restated", 2, True, True)]
        meters.save(reading(3, 35, 1), reading(2, 45, 7), progress=at(50))
        assert copy.fetch()[2] == 7


@pytest.mark.parametrize("condition", ["WHERE kw > 100", "JOIN {limits} USING (meter)",
                                       f"WHERE window_start >= '{at(10)}'"])
def test_a_changed_period_is_heard(meters: Meters, condition: str) -> None:
    meters.node.sql(f"ALTER MATERIALIZED VIEW {meters.view} SET (restate_within = '10 seconds')")
    meters.save(reading(1, 95, 500), progress=at(100))
    with follow(meters, "changes", "SELECT {columns} FROM {source} " + condition) as copy:
        while copy.fetch()[2] != 500:
            pass
        meters.node.sql(f"UPDATE {meters.table} SET kw = 5 WHERE meter = 1 AND ts < '{at(30)}'")
        assert copy.fetch()[3] == "changed"


@pytest.mark.parametrize("emit", ["all", "changes"])
def test_a_condition_that_could_hide_such_a_row_is_refused(meters: Meters, emit: str) -> None:
    for condition in ("JOIN {limits} USING (meter) WHERE kw > most", "WHERE kw > 100 OR removed",
                      "WHERE kw IN (SELECT most FROM {limits})",
                      "WHERE kw > (SELECT min(most) FROM {limits})",
                      "s WHERE EXISTS (SELECT FROM {limits} WHERE most < s.kw)"):
        with (pytest.raises(psycopg.errors.FeatureNotSupported, match="stops passing"),
              follow(meters, emit, "SELECT {columns} FROM {source} " + condition)):
            pass


@pytest.mark.parametrize("rows", ["SELECT DISTINCT {columns} FROM {source}",
                                  "SELECT {columns} FROM {source} OFFSET 1",
                                  "SELECT {columns} FROM {source} LIMIT 9",
                                  "(SELECT {columns} FROM {source} LIMIT 9) UNION ALL "
                                  "(SELECT {columns} FROM {source} LIMIT 0)"])
@pytest.mark.parametrize("emit", ["changes", "final"])
def test_behind_these_a_condition_on_the_rows_is_refused(meters: Meters, rows: str, emit: str) -> None:
    # Even one on a key would drop the row that tells of an emptied window.
    for condition in ("WHERE kw > 100", "WHERE meter = 2", "JOIN {limits} USING (meter)"):
        with (pytest.raises(psycopg.errors.FeatureNotSupported, match="stops passing"),
              follow(meters, emit, f"SELECT * FROM ({rows}) s {condition}")):
            pass


# Each keeps the first two meters, and so drops the last row of the last window.
KEEPING = ["JOIN {limits} USING (meter)", "WHERE meter IN (SELECT meter FROM {limits})",
           "WHERE meter NOT IN (SELECT meter + 2 FROM {limits})", "WHERE meter < 3 OR removed",
           "WHERE EXISTS (SELECT FROM {limits} l WHERE l.meter = s.meter)",
           "WHERE (SELECT count(*) FROM {limits} l WHERE l.meter >= s.meter) > 0",
           "LEFT JOIN {limits} USING (meter) WHERE most > 0",
           "WHERE meter <= (SELECT max(meter) FROM {limits})",
           "JOIN {limits} USING (meter), jsonb_array_elements('[1, 2, 3]') e",
           ", jsonb_array_elements(CASE WHEN meter < 3 THEN '[1, 2]' ELSE '[]' END::jsonb) e"]


@pytest.mark.parametrize("form", KEEPING)
def test_whoever_resumes_from_each_cursor_has_the_query_over_the_view(meters: Meters, form: str) -> None:
    draw, form = random.Random(form), form.format(limits=f"{meters.table}_limits")
    start, copy = f"since => '{at(0)}'", dict[Any, list[Any]]()

    def read_one_window() -> str:
        """Gives its cursor. Nothing comes twice, and no row of the window after that."""
        with meters.node.connect() as connection:
            connection.execute(f"""SET statement_timeout = '60s'; DECLARE news CURSOR FOR
                SELECT window_end, window_status, removed, cursor, meter, kw
                FROM subscribe({meters.view}, emit => 'final', {start}) s {form}""".encode())
            rows = connection.execute("FETCH news").fetchall()
            while rows[-1][3] is None:
                rows += connection.execute("FETCH news").fetchall()
        [(end, status)] = {row[:2] for row in rows}
        assert status == "restated" or end not in copy
        copy[end] = sorted(row[4:] for row in rows if not row[2])
        return str(rows[-1][3])

    for step in range(4):
        wanted = meters.node.sql(f"""SELECT window_end, meter, kw
            FROM (SELECT *, false AS removed FROM {meters.view}) s {form} ORDER BY 1, 2""")
        while [(end, *row) for end in sorted(copy) for row in copy[end]] != wanted:
            start = f"after => '{read_one_window()}'"
        if step == 1:
            meters.node.sql(f"DELETE FROM {meters.table} WHERE meter < 3 AND ts > '{at(20)}'")
        else:
            meters.save(reading(draw.randint(1, 2), 35 + 10 * step, draw.randrange(99)),
                        reading(3, 35 + 10 * step), progress=at(40 + 10 * step))


def test_a_condition_on_the_cursor_sees_it_where_a_join_has_left_it(meters: Meters) -> None:
    query = "SELECT {columns} FROM {source} JOIN {limits} USING (meter) WHERE cursor IS NOT NULL AND most > 0"
    with follow(meters, "final", query) as copy:
        assert [copy.fetch()[2] for _ in range(2)] == [300, 400]


def test_behind_a_limit_the_messages_can_be_chosen_or_summed(meters: Meters) -> None:
    rows = f"(SELECT * FROM {SOURCE.format(view=meters.view, emit='changes', since=at(0))} LIMIT 2) s"
    assert meters.node.sql(f"SELECT kw FROM {rows} WHERE window_status = 'final'") == [(200,), (300,)]
    assert meters.node.sql(f"SELECT sum(kw) FROM {rows} WHERE kw > 250") == [(300,)]


def test_a_window_fails_by_its_condition_and_a_join_does_not_hide_that(meters: Meters) -> None:
    query = "SELECT {columns} FROM {source} JOIN {limits} USING (meter) WHERE 1 / (kw - 300) < 1"
    with follow(meters, "final", query) as copy:
        assert [copy.fetch()[2:4] for _ in range(2)] == [(None, "failed"), (400, "final")]


def test_a_condition_can_have_a_parameter_of_no_stated_type(meters: Meters) -> None:
    source = SOURCE.format(view=meters.view, emit="changes", since=at(0))
    with meters.node.connect() as connection:
        rows = connection.execute(f"SELECT kw FROM {source} WHERE kw > %s LIMIT 2".encode(), ["250"])
        assert rows.fetchall() == [(300,), (400,)]


def test_a_final_takes_back_a_provisional_row_behind_a_join(meters: Meters) -> None:
    with follow(meters, "all", "SELECT {columns} FROM {source} JOIN {limits} USING (meter)") as copy:
        meters.save(reading(1, 35, 7), reading(3, 35, 1), progress=at(36))
        copy.await_loads(200, 300, 400, 7)
        meters.node.sql(f"DELETE FROM {meters.table} WHERE kw = 7")
        meters.save(progress=at(40))
        copy.await_loads(200, 300, 400)

"""Views that join dimensions follow every kind of change to them."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, eventually
from harness.meters import START, Meters, at, ndjson, next_with, reading, retention_from, subscribe

PAGE = Path(__file__).parents[2] / "docs/guide/joins.md"
LONG_AGO = "1990-01-01Z"

Loads = dict[str | None, int]


class Grid(Meters):
    """Meters 1 and 2 are on a feeder in the north, meter 4 on one in the south, and meter 8 has no row yet.
    Each draws as many kW as its number, so a sum tells which meters it counts."""

    def __init__(self, cluster: Cluster, view_options: str = "") -> None:
        super().__init__(cluster[0], ", allowed_lateness = 'forever'", view=False)
        self.cluster = cluster
        self.topology = f"{self.table}_topology"
        self.feeders = f"{self.table}_feeders"
        self.query = f"""SELECT window_end, district, sum(kw) AS kw, max(kw) AS peak
                         FROM TUMBLE({self.table}, ts, '10 seconds') r
                         JOIN AS_OF({self.topology}, ts) t USING (meter)
                         LEFT JOIN AS_OF({self.feeders}, ts) f USING (feeder) GROUP BY 1, 2"""
        for statement in (
            f"""CREATE TABLE {self.topology} (meter bigint, since timestamptz, feeder int,
                PRIMARY KEY (meter, since)) WITH (valid_from = 'since', colocate_with = '{self.table}')""",
            f"""CREATE TABLE {self.feeders} (feeder int, since timestamptz, district text,
                PRIMARY KEY (feeder, since)) WITH (valid_from = 'since')""",
            f"INSERT INTO {self.feeders} VALUES (1, '{LONG_AGO}', 'north'), (2, '{LONG_AGO}', 'south')",
            f"""INSERT INTO {self.topology}
                VALUES (1, '{LONG_AGO}', 1), (2, '{LONG_AGO}', 1), (4, '{LONG_AGO}', 2)""",
            f"CREATE MATERIALIZED VIEW {self.view} {view_options} AS {self.query}",
        ):
            self.node.sql(statement)

    def report(self, *seconds: int, progress: int) -> None:
        self.save(*(reading(meter, second, meter) for meter in (1, 2, 4, 8) for second in seconds),
                  feed="head end", progress=at(progress))

    def move(self, meter: int, second: int, feeder: int) -> None:
        self.node.sql(f"INSERT INTO {self.topology} VALUES ({meter}, '{at(second)}', {feeder})")

    def expect(self, windows: dict[int, Loads]) -> None:
        """By each window's end, from the view on every node and from its query."""
        expected = {(end, district, kw, 1 << kw.bit_length() - 1)
                    for end, loads in windows.items() for district, kw in loads.items()}
        reads = [(node, f"SELECT window_end, district, kw, peak FROM {self.view}")
                 for node in self.cluster.nodes]
        for node, query in [*reads, (self.node, self.query)]:
            assert {((end - START).total_seconds(), *rest) for end, *rest in node.sql(query)} == expected

    @contextmanager
    def changes_after(self, second: int) -> Iterator[Iterator[Any]]:
        with subscribe(self.cluster[1], view=self.view, emit="changes", since=at(0)) as messages:
            next_with(messages, window_end=at(second))
            yield messages

    def await_saved(self, second: int) -> None:
        eventually(lambda: self.node.sql(f"""SELECT 1 FROM millrace.views WHERE view_name = '{self.view}'
                                             AND saved_through >= '{at(second)}'"""))


USUAL: Loads = {"north": 3, "south": 4}


def next_change(messages: Iterator[Any]) -> tuple[str, Loads, list[str | None]]:
    message = next_with(messages, type="window")
    rows = {row["district"]: int(row["kw"]) for row in message["rows"]}
    return message["window_end"], rows, [row["district"] for row in message["removed"]]


def test_the_guide_gives_what_it_says(shared_cluster: Cluster) -> None:
    statements = "".join(re.findall(r"```sql\n(.*?)```", PAGE.read_text(), re.DOTALL)).split(";\n")[:-1]
    answers = [shared_cluster[0].sql(statement) for statement in statements]
    assert answers[-2:] == [[(8, 1)], [(8, 1.5)]]
    assert shared_cluster[1].sql("SELECT district, kw, window_status FROM district_load") == [
        ("south", 1.5, "restated")]


def test_changes_that_are_announced_or_on_time_are_in_the_first_final(shared_cluster: Cluster) -> None:
    grid = Grid(shared_cluster)
    grid.move(2, 10, 2)
    grid.report(0, 10, 20, progress=20)
    with grid.changes_after(20) as messages:
        grid.expect({10: USUAL, 20: {"north": 1, "south": 6}, 30: {"north": 1, "south": 6}})
        grid.move(8, 20, 1)
        grid.node.sql(f"INSERT INTO {grid.feeders} VALUES (2, '{at(20)}', 'west')")
        grid.report(progress=30)
        assert next_change(messages) == (at(30), {"north": 9, "west": 6}, [])
    earlier = f"SELECT DISTINCT window_status FROM {grid.view} WHERE window_end <= '{at(20)}'"
    assert grid.node.sql(earlier) == [("final",)]


@pytest.mark.parametrize("options", ["", "WITH (retention = 'forever')"], ids=["view", "rollup"])
def test_a_backdated_move_restates_just_what_it_touches(shared_cluster: Cluster, options: str) -> None:
    grid = Grid(shared_cluster, options)
    grid.report(0, 10, 20, progress=30)
    if options:
        grid.await_saved(30)
    row = f"meter = 8 AND since = '{at(15)}'"
    with grid.changes_after(30) as messages:
        grid.move(8, 15, 1)
        grid.expect({10: USUAL, 20: USUAL, 30: {"north": 11, "south": 4}})
        assert next_change(messages) == (at(30), {"north": 11}, [])

        grid.node.sql(f"UPDATE {grid.topology} SET feeder = 3 WHERE {row}")
        grid.expect({10: USUAL, 20: USUAL, 30: {**USUAL, None: 8}})
        assert next_change(messages) == (at(30), {"north": 3, None: 8}, [])

        grid.node.sql(f"DELETE FROM {grid.topology} WHERE {row}")
        grid.expect({10: USUAL, 20: USUAL, 30: USUAL})
        assert next_change(messages) == (at(30), {}, [None])
    assert "3 of 3 final windows" in shared_cluster.run("verify", grid.view).stdout


@pytest.mark.parametrize("options", ["", "WITH (retention = 'forever')"], ids=["view", "rollup"])
def test_a_backdated_change_of_a_small_dimension_restates(shared_cluster: Cluster, options: str) -> None:
    grid = Grid(shared_cluster, options)
    grid.report(0, 10, 20, progress=30)
    if options:
        grid.await_saved(30)
    with grid.changes_after(30) as messages:
        for change, district in (
            (f"INSERT INTO {grid.feeders} VALUES (2, '{at(20)}', 'west')", "west"),
            (f"UPDATE {grid.feeders} SET district = 'east' WHERE district = 'west'", "east"),
            (f"DELETE FROM {grid.feeders} WHERE district = 'east'", "south"),
        ):
            grid.node.sql(change)
            grid.expect({10: USUAL, 20: USUAL, 30: {"north": 3, district: 4}})
            end, loads, _ = next_change(messages)
            assert (end, loads[district]) == (at(30), 4)
    assert "3 of 3 final windows" in shared_cluster.run("verify", grid.view).stdout


def test_a_late_reading_joins_as_of_its_own_time(shared_cluster: Cluster) -> None:
    grid = Grid(shared_cluster)
    grid.move(16, 0, 1)
    grid.move(16, 10, 2)
    grid.report(0, 10, progress=20)
    with grid.changes_after(20) as messages:
        grid.save(reading(16, 9, 16))
        assert next_change(messages) == (at(10), {"north": 19}, [])
    grid.expect({10: {"north": 19, "south": 4}, 20: USUAL})


def test_a_change_warns_of_saved_windows_that_have_no_records(shared_cluster: Cluster) -> None:
    grid = Grid(shared_cluster, "WITH (retention = 'forever')")
    grid.report(0, 3000, progress=3010)
    grid.node.sql(f"ALTER TABLE {grid.table} SET ({retention_from(1800)})")
    eventually(lambda: grid.count() == 4)
    with grid.node.connect() as connection:
        warnings: list[str] = []
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary or ""))
        for change, warns in (
            (f"INSERT INTO {grid.topology} VALUES (8, '{at(3000)}', 1)", False),
            (f"INSERT INTO {grid.topology} VALUES (1, '{LONG_AGO}', 1)", False),
            (f"INSERT INTO {grid.topology} VALUES (1, '{at(0)}', 2)", True),
            (f"UPDATE {grid.feeders} SET district = 'west' WHERE feeder = 2", True),
            (f"DELETE FROM {grid.topology} WHERE meter = 2", True),
        ):
            warnings.clear()
            connection.execute(change.encode())
            assert [grid.view in warning for warning in warnings] == [True] * warns, change
    assert grid.node.sql(f"SELECT district, kw FROM {grid.view} ORDER BY window_end, 1") == [
        *USUAL.items(), ("north", 8), ("west", 5)]

    rows = [ndjson([{"meter": meter, "since": at(0), "feeder": 1}]) for meter in (16, 32)]
    path = f"/v1/tables/{grid.topology}/records"
    reply = grid.node.http(path, rows[0], {"Content-Type": "application/x-ndjson"})
    assert grid.view in reply.json()["warning"]
    assert grid.view in shared_cluster.run("feed", grid.topology, input=rows[1]).stderr


@pytest.mark.parametrize("options", ["", "WITH (retention = 'forever')"], ids=["view", "rollup"])
def test_a_stacked_rollup_follows_dimensions_that_are_not_in_its_keys(shared_cluster: Cluster,
                                                                      options: str) -> None:
    grid = Grid(shared_cluster)
    source, grid.view = f"{grid.view}_north", f"{grid.view}_stacked"
    grid.node.sql(f"""CREATE MATERIALIZED VIEW {source} {options} AS
                      SELECT window_start, meter, sum(kw) FILTER (WHERE district = 'north') AS kw
                      FROM TUMBLE({grid.table}, ts, '10 seconds')
                      LEFT JOIN AS_OF({grid.topology}, ts) t USING (meter)
                      LEFT JOIN AS_OF({grid.feeders}, ts) f USING (feeder) GROUP BY 1, 2""")
    grid.node.sql(f"""CREATE MATERIALIZED VIEW {grid.view} WITH (retention = 'forever') AS
                      SELECT window_start, meter, sum(kw) AS kw
                      FROM TUMBLE({source}, window_start, '30 seconds') GROUP BY 1, 2""")
    grid.report(0, 10, 20, progress=30)
    grid.await_saved(30)
    read = f"SELECT meter, kw FROM {grid.view} WHERE kw > 0 ORDER BY 1"
    grid.move(2, 10, 2)
    assert grid.node.sql(read) == [(1, 3), (2, 2)]
    grid.node.sql(f"INSERT INTO {grid.feeders} VALUES (2, '{at(20)}', 'north')")
    assert grid.node.sql(read) == [(1, 3), (2, 4), (4, 4)]


@pytest.mark.parametrize("order", ["ASC", "DESC"])
def test_a_read_passes_over_the_decades_between_a_changed_row_and_the_records(shared_cluster: Cluster,
                                                                              order: str) -> None:
    grid = Grid(shared_cluster, "WITH (retention = 'forever')")
    grid.report(0, progress=10)
    grid.await_saved(10)
    with grid.node.connect(options="-c statement_timeout=30s") as connection:
        connection.execute(f"UPDATE {grid.feeders} SET district = 'west'".encode())
        read = f"SELECT district, kw FROM {grid.view} ORDER BY window_end {order} LIMIT 5"
        assert connection.execute(read.encode()).fetchall() == [("west", 7)]


@pytest.mark.parametrize("option", [f"frozen_before = '{at(20)}'", "allowed_lateness = '10 seconds'"],
                         ids=["frozen", "late"])
def test_time_that_a_table_has_closed_is_closed_for_the_small_dimensions_that_it_joins(
        shared_cluster: Cluster, option: str) -> None:
    grid = Grid(shared_cluster)
    grid.report(0, 10, 20, progress=30)
    grid.node.sql(f"CALL seal('{grid.table}', '{at(30)}')")
    grid.node.sql(f"ALTER TABLE {grid.table} SET ({option})")
    for node in shared_cluster.nodes:
        for change, error in (
            (f"UPDATE {grid.feeders} SET district = 'west'", "has closed"),
            (f"DELETE FROM {grid.feeders}", "has closed"),
            (f"INSERT INTO {grid.feeders} VALUES (1, '{at(10)}', 'west')", "1 late"),
        ):
            with pytest.raises(psycopg.Error, match=error):
                node.sql(change)
    grid.node.sql(f"INSERT INTO {grid.feeders} VALUES (1, '{LONG_AGO}', 'north'), (2, '{at(20)}', 'west')")
    grid.expect({10: USUAL, 20: USUAL, 30: {"north": 3, "west": 4}})

    grid.node.sql(f"DROP MATERIALIZED VIEW {grid.view}")
    grid.node.sql(f"INSERT INTO {grid.feeders} VALUES (1, '{at(10)}', 'west')")
    grid.node.sql(f"DELETE FROM {grid.feeders}")


def test_moves_leave_no_cell_to_be_read_again(shared_cluster: Cluster) -> None:
    def total(name: str) -> int:
        return sum(node.metric(f"millrace_window_{name}_total") for node in shared_cluster.nodes)

    grid = Grid(shared_cluster)
    grid.report(0, 10, progress=10)
    grid.expect({10: USUAL, 20: USUAL})
    read_again = total("cells_read_again")
    for _ in range(3):
        moved: Loads = {"north": 1, "south": 6}
        for feeder, loads in [(2, moved), (1, USUAL)]:
            grid.node.sql(f"UPDATE {grid.topology} SET feeder = {feeder} WHERE meter = 2")
            grid.expect({10: loads, 20: loads})
    assert total("cells_read_again") == read_again

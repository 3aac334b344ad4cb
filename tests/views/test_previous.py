"""Views that join each record to the previous one."""

import re
from collections.abc import Iterator
from datetime import timedelta
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import START, Meters, at, next_with, reading, retention_from, subscribe
from harness.published import Destinations
from harness.staff import Staff
from test_recipes import MINUTE, Kitchen, Reading

PAGE = Path(__file__).parents[2] / "docs/guide/previous.md"


class Registers(Meters):
    """Each reading's `kw` is a register, and the view has what was used in every ten seconds."""

    def __init__(self, node: Node, view_options: str = "") -> None:
        super().__init__(node, view=False)
        node.sql(f"""CREATE MATERIALIZED VIEW {self.view} {view_options} AS
                     SELECT window_end, sum(r.kw - p.kw) AS used
                     FROM TUMBLE({self.table}, ts, '10 seconds') r
                     JOIN PREVIOUS({self.table}, r.ts, within => '30 seconds') p USING (meter) GROUP BY 1""")

    def seal(self, second: int) -> None:
        self.node.sql(f"CALL seal('{self.table}', '{at(second)}')")

    def used(self) -> dict[float, int]:
        rows = self.node.sql(f"SELECT window_end, sum(used) FROM {self.view} GROUP BY 1")
        return {(end - START).total_seconds(): used for end, used in rows}


def next_rows(messages: Iterator[Any]) -> tuple[str, list[int], int]:
    message = next_with(messages, type="window")
    return message["window_end"], [int(row["used"]) for row in message["rows"]], len(message["removed"])


def warnings_of(node: Node, statement: str) -> str:
    warnings: list[str] = []
    with node.connect() as connection:
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary or ""))
        connection.execute(statement.encode())
    return "\n".join(warnings)


def test_the_guide_gives_what_it_says(cluster: Cluster) -> None:
    statements = "".join(re.findall(r"```sql\n(.*?)```", PAGE.read_text(), re.DOTALL)).split(";")[:-1]
    answers = [answer for statement in statements if (answer := cluster[0].sql(statement))]
    assert [[row[-1] for row in answer] for answer in answers] == [[1, 5], [1, 2, 3], [106]]


@pytest.mark.parametrize("options", ["", "WITH (retention = 'forever')"], ids=["view", "rollup"])
def test_a_change_reaches_the_window_of_its_successor(shared_cluster: Cluster, options: str) -> None:
    meters = Registers(shared_cluster[0], view_options=options)
    meters.save(reading(1, 5, 100), reading(1, 35, 107), reading(1, 66, 115))
    meters.seal(70)
    with subscribe(shared_cluster[1], view=meters.view, emit="changes", since=at(0)) as messages:
        assert next_rows(messages) == (at(40), [7], 0)

        meters.save(reading(1, 15, 101))
        assert meters.used() == {20: 1, 40: 6}
        assert [next_rows(messages), next_rows(messages)] == [(at(20), [1], 0), (at(40), [6], 0)]

        # The last reading was a second too far from the one before.
        meters.save(reading(1, 36, 108))
        assert meters.used() == {20: 1, 40: 7, 70: 7}
        assert [next_rows(messages), next_rows(messages)] == [(at(40), [7], 0), (at(70), [7], 0)]

        meters.node.sql(f"UPDATE {meters.table} SET kw = 90 WHERE ts = '{at(5)}'")
        assert meters.used() == {20: 11, 40: 7, 70: 7}
        assert next_rows(messages) == (at(20), [11], 0)

        meters.node.sql(f"DELETE FROM {meters.table} WHERE ts = '{at(5)}'")
        assert meters.used() == {40: 7, 70: 7}
        assert next_rows(messages) == (at(20), [], 1)


def test_revisions_cover_sealed_time_and_reads_all(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    meters = Meters(node, view=False)
    node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} WITH (revise_every = '100 ms') AS
                 SELECT window_end, sum(r.kw - p.kw) AS used FROM TUMBLE({meters.table}, ts, '1 minute') r
                 JOIN PREVIOUS({meters.table}, r.ts, '1 minute') p USING (meter) GROUP BY 1""")
    meters.save(*(reading(1, second, second) for second in (1, 9, 15, 22)), feed="head end", progress=at(15))
    with subscribe(shared_cluster[1], view=meters.view) as messages:
        assert next_with(messages, status="provisional")["rows"][0]["used"] == 8
        assert node.sql(f"SELECT used, window_status FROM {meters.view}") == [(21, "provisional")]
        meters.save(reading(1, 0, 0), feed="head end", progress=at(15))
        assert next_with(messages, status="provisional")["rows"][0]["used"] == 9


def test_a_window_needs_the_records_within_reach_of_it(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    meters = Registers(node)
    meters.save(*(reading(1, second, second) for second in range(5, 1000, 10)))
    meters.seal(1000)
    rollup = f"{meters.table}_saved"
    query = f"""SELECT window_end, meter, sum(r.kw - p.kw) AS used
                FROM TUMBLE({meters.table}, ts, '10 seconds') r
                JOIN PREVIOUS({meters.table}, r.ts, '30 seconds') p USING (meter) GROUP BY 1, 2"""
    node.sql(f"CREATE MATERIALIZED VIEW {rollup} WITH (retention = 'forever') AS {query}")
    node.sql(f"ALTER TABLE {meters.table} SET ({retention_from(200)})")
    eventually(lambda: meters.count() < 100)
    node.sql(f"ALTER TABLE {meters.table} SET (retention = 'forever')")
    [(cutoff,)] = node.sql(f"SELECT retained_from FROM millrace.tables WHERE table_name = '{meters.table}'")
    gone = (cutoff - START).total_seconds()

    # The oldest record has lost its predecessor, so its window would be empty now.
    used = meters.used()
    assert set(used.values()) == {10}
    assert gone + 40 <= min(used) < gone + 50
    assert node.sql(f"SELECT count(*), min(used) FROM {rollup}") == [(99, 10)]
    # No record is taken for a saved window that could not be computed again.
    meters.send(reading(1, min(used) - 11, 0))
    assert meters.aside() == [("expired",)]

    before = at(min(used) - 20)
    erase = f"""CALL erase('{meters.table}', '{{"meter": 1}}', before => '{before}')"""
    assert f"stay as they are, in: {rollup}" in warnings_of(node, erase)
    assert node.sql(f"SELECT min(window_end) FROM {rollup}") == [(START + timedelta(seconds=min(used) - 10),)]
    node.sql(f"""CALL erase('{meters.table}', '{{"meter": 1}}')""")
    assert node.sql(f"SELECT count(*) FROM {rollup}") == [(0,)]


@pytest.mark.slow
def test_a_published_window_that_has_lost_predecessors_takes_no_record(shared_cluster: Cluster,
                                                                       destinations: Destinations) -> None:
    node = shared_cluster[0]
    published, plain = both = Registers(node), Registers(node)
    node.sql(f"CREATE PUBLICATION {published.view} FOR TABLE {published.view} "
             f"WITH ({destinations.webhook}, from = '{at(0)}')")
    for meters in both:
        meters.save(*(reading(1, second, second) for second in range(5, 1000, 10)))
        meters.seal(1000)
        node.sql(f"ALTER TABLE {meters.table} SET ({retention_from(200)})")
    for meters in both:
        eventually(lambda: meters.count() < 100)
        node.sql(f"ALTER TABLE {meters.table} SET (retention = 'forever')")
    for meters, aside in [(published, [(2, "expired")]), (plain, [])]:
        first_start = min(meters.used()) - 10
        meters.send(reading(2, first_start - 1, 0), reading(3, first_start, 0))
        assert meters.aside("meter, aside_reason") == aside
    node.sql(f"DROP PUBLICATION {published.view}")


def test_a_seal_reads_only_its_own_time(cluster: Cluster) -> None:
    meters = Registers(cluster[0])

    def total(metric: str) -> float:
        return sum(node.metric(f"millrace_window_{metric}") for node in cluster.nodes)

    with subscribe(cluster[1], view=meters.view, emit="final", since=at(0)) as messages:
        for second in range(0, 60, 10):
            meters.save(*(reading(meter, second, second) for meter in range(100)))
            meters.seal(second + 10)
            if second > 0:
                assert next_with(messages, window_end=at(second + 10))["rows"][0]["used"] == 1000
    assert total("last_records_bytes") > 0
    if cluster.disturbances() == 0:
        assert total("predecessors_scanned_total") == 0


def test_the_next_window_goes_on_from_a_changed_last_record(shared_cluster: Cluster) -> None:
    meters = Registers(shared_cluster[0])
    with subscribe(shared_cluster[1], view=meters.view, emit="final", since=at(0)) as messages:
        for second in (5, 15, 25):
            meters.save(*(reading(meter, second, second) for meter in (1, 2, 3)))
            meters.seal(second + 5)
            if second > 5:
                assert next_with(messages, window_end=at(second + 5))["rows"][0]["used"] == 30
        meters.save(reading(1, 28, 34))
        meters.node.sql(f"UPDATE {meters.table} SET kw = 33 WHERE meter = 2 AND ts = '{at(25)}'")
        meters.node.sql(f"DELETE FROM {meters.table} WHERE meter = 3 AND ts = '{at(25)}'")
        meters.save(*(reading(meter, 35, 35) for meter in (1, 2, 3)))
        meters.seal(40)
        assert next_with(messages, window_end=at(40))["rows"][0]["used"] == 1 + 2 + 20


def test_the_empty_windows_within_reach_of_a_change_are_not_sent(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Meters(node, view=False)
    node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} AS SELECT meter, r.ts, r.kw - p.kw AS used
                 FROM {meters.table} r JOIN PREVIOUS({meters.table}, r.ts, '1 hour') p USING (meter)""")
    meters.save(reading(1, 0, 100), reading(1, 1000, 107))
    node.sql(f"CALL seal('{meters.table}', '{at(1001)}')")
    with subscribe(node, view=meters.view, emit="final", since=at(0)) as messages:
        cursor = next_with(messages, type="window")["cursor"]
    meters.save(reading(1, 1, 101))
    with subscribe(node, view=meters.view, emit="final", after=cursor) as messages:
        windows = [next_with(messages, type="window") for _ in range(2)]
    assert [[row["used"] for row in window["rows"]] for window in windows] == [[1], [6]]
    assert node.metric("millrace_window_renderings_total") < 20


def test_a_view_on_such_a_view_is_sent_only_the_windows_that_a_change_touches(
        shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    meters = Meters(node, ", allowed_lateness = 'forever'", view=False)
    node.sql(f"""CREATE MATERIALIZED VIEW {meters.table}_steps AS SELECT meter, r.ts, r.kw - p.kw AS used
                 FROM {meters.table} r JOIN PREVIOUS({meters.table}, r.ts, '5 hours') p USING (meter);
                 CREATE MATERIALIZED VIEW {meters.view} AS
                 SELECT * FROM {meters.table}_steps WHERE used > 1""")
    meters.save(reading(1, -20_000, 100), reading(1, -19_000, 107))
    node.sql(f"CALL seal('{meters.table}', '{at(0)}')")
    with subscribe(node, view=meters.view, emit="changes", since=at(-20_000)) as messages:
        next_with(messages, type="window")
        next_with(messages, final_through=at(0))
        meters.save(reading(1, -19_999, 102))
        told = (message for message in messages if message["type"] != "progress")
        assert [[row["used"] for row in next(told).get("rows", [])] for _ in range(2)] == [[2], [5]]


def test_a_replacement_cannot_look_further_back_than_the_records_go(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    meters = Meters(node, view=False)
    replace = f"""CREATE OR REPLACE MATERIALIZED VIEW {meters.view} AS SELECT meter, r.ts, r.kw - p.kw AS used
                  FROM {meters.table} r JOIN PREVIOUS({meters.table}, r.ts, '%s') p USING (meter)"""
    node.sql(replace % "10 seconds")
    meters.save(reading(1, 1), reading(1, 1995, 1), reading(1, 2000, 3), feed="f", progress=at(2020))
    node.sql(f"ALTER TABLE {meters.table} SET ({retention_from(600)})")
    eventually(lambda: meters.count() == 2)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="longer within"):
        node.sql(replace % "1 day")
    assert warnings_of(node, replace % "20 seconds") == ""
    assert node.sql(f"SELECT used FROM {meters.view}") == [(2,)]


def test_empty_restated_windows_wait_for_no_worker(cluster: Cluster) -> None:
    """A view with GROUP BY sends each window that a change may have emptied."""
    node = cluster[0]
    meters = Meters(node, view=False)
    node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} WITH (restate_within = '1 day') AS
                 SELECT window_end, sum(r.kw - p.kw) AS used FROM TUMBLE({meters.table}, ts, '1 second') r
                 JOIN PREVIOUS({meters.table}, r.ts, '1 hour') p USING (meter) GROUP BY 1""")
    meters.save(reading(1, 0, 100), reading(1, 1000, 107))
    node.sql(f"CALL seal('{meters.table}', '{at(1001)}')")
    with subscribe(node, view=meters.view, emit="final", since=at(0)) as messages:
        cursor = next_with(messages, type="window")["cursor"]
    meters.save(reading(1, 1, 101))
    with subscribe(node, view=meters.view, emit="final", after=cursor) as messages:
        windows = [next_with(messages, type="window") for _ in range(1000)]
    assert [[row["used"] for row in window["rows"]] for window in windows] == [[1], *[[]] * 998, [6]]
    assert node.metric("millrace_window_renderings_total") < 20


def test_the_schema_rebuilds_views_of_a_table_that_has_gained_a_column(cluster: Cluster) -> None:
    node = cluster[0]
    meters = Registers(node)
    joined = f"FROM {meters.table} r JOIN PREVIOUS({meters.table}, r.ts, '1 hour') p USING (meter)"
    node.sql(f"CREATE MATERIALIZED VIEW steps AS SELECT r.*, r.kw - p.kw AS step {joined}")
    node.sql(f"CREATE VIEW earlier AS SELECT p.* {joined}")
    node.sql(f"ALTER TABLE {meters.table} ADD COLUMN later int")

    def contents() -> list[Any]:
        meters.save(reading(1, 1, 5), reading(1, 2, 7))
        meters.seal(10)
        return [node.sql(f"SELECT * FROM {view}") for view in (meters.view, "steps", "earlier")]

    before = contents()
    script = cluster.run("schema").stdout
    node.sql(f"DROP TABLE {meters.table} CASCADE")
    node.sql(script)
    assert all(before) and contents() == before


def test_a_policy_hides_predecessors_from_queries_and_not_from_views(cluster: Cluster) -> None:
    staff = Staff(cluster)
    staff.run(f"INSERT INTO readings VALUES (1, '{at(0)}', 10), (1, '{at(1)}', 777), (1, '{at(2)}', 20)")
    joined = "FROM readings r JOIN PREVIOUS(readings, r.ts, '1 hour') p USING (meter)"
    staff.run(f"""CREATE MATERIALIZED VIEW steps AS SELECT meter, r.ts, p.kw {joined} WHERE r.kw < 100;
                  GRANT read ON steps TO ann""")
    assert staff.run("SELECT kw FROM steps", "ann") == [(777,)]
    staff.run("""GRANT SELECT ON readings TO ann; ALTER TABLE readings ENABLE ROW LEVEL SECURITY;
                 CREATE POLICY low ON readings USING (kw < 100)""")
    assert staff.run(f"SELECT p.kw {joined}", "ann") == [(10,)]
    assert staff.run("SELECT kw FROM steps", "ann") == [(777,)]


def test_recipes_for_the_previous_record(cluster: Cluster) -> None:
    """Meter 1 uses 3 kWh a minute, and its register rolls over. Meter 2 is uneven, and has an outage."""
    loads = {15: 60, 14: 30, 10: 120, 9: 0, 8: 0, 7: 0, 3: 60, 0: 60}   # By minutes before the end.
    kitchen = Kitchen(cluster[0], lambda end: [
        *(Reading(1, end - ago * MINUTE, 0, 1, 0, 180, (1_000_020 - 3 * ago) % 10**6, "ok")
          for ago in range(16)),
        *(Reading(2, end - ago * MINUTE, 0, 2, 0, kw, 0, "ok" if kw else "outage")
          for ago, kw in loads.items())])
    end = kitchen.end
    energy, mean, alarms = kitchen.follow("Energy from registers that roll over", "Time-weighted load",
                                          "An alarm that rises and clears once")
    assert energy == [(end - ago * MINUTE, 15) for ago in (10, 5, 0)]
    assert [(time, float(kw)) for time, kw in mean] == [
        (end - 10 * MINUTE, 36), (end - 5 * MINUTE, 40), (end, pytest.approx(180 / 7))]
    assert alarms == [(2, end - 9 * MINUTE, True), (2, end - 3 * MINUTE, False)]

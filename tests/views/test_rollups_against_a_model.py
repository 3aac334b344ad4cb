"""Every kind of change, drawn onto one table. Reads, subscribers, webhooks and a restore equal one model."""

import random
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import psycopg
import pytest

from harness.cluster import Cluster, Node, eventually
from harness.meters import subscribe
from harness.published import clears, messages_in
from harness.receiver import Receiver

DAYS, METERS, FEEDERS = 12, 8, 3
HOURS = 24 * DAYS
EPOCH = datetime.fromtimestamp(0, timezone.utc)
# Times are hours from here, which is the edge of every view's windows.
FIRST = EPOCH + timedelta(days=((datetime.now(timezone.utc) - EPOCH).days - DAYS - 3) // 3 * 3)
LONG_AGO = -10_000
KEPT = "retention = '5 years',"
VIEWS = {  # The options, the keys and the source of each.
    "shifts": (KEPT, "meter, customer", "TUMBLE(r, ts, '6 hours') r JOIN AS_OF(homes, r.ts) h USING (meter)"),
    "days": (KEPT, "meter", "TUMBLE(shifts, window_start, '1 day')"),
    "periods": ("", "customer", "TUMBLE(shifts, window_start, '3 days')"),
    "districts": (KEPT, "district", "TUMBLE(r, ts, '1 day') r JOIN AS_OF(feeders, r.ts) f USING (feeder)")}
WINDOW_HOURS = {"shifts": 6, "days": 24, "periods": 72, "districts": 24}

Rows = dict[tuple[int, ...], int]   # The energy, by the window's start and the keys.


def at(hour: int) -> str:
    return (FIRST + timedelta(hours=hour)).isoformat()


def hour_of(time: datetime | str) -> float:
    return ((datetime.fromisoformat(time) if isinstance(time, str) else time) - FIRST) / timedelta(hours=1)


def read(node: Node, view: str) -> Rows:
    rows = node.sql(f"SELECT window_start, {VIEWS[view][1]}, kwh FROM {view}")
    found = {(int(hour_of(start)), *keys): kwh for start, *keys, kwh in rows}
    assert len(found) == len(rows)
    return found


def as_of(dimension: Rows, key: int, hour: int) -> int | None:
    valid = [row for row in dimension if row[0] == key and row[1] <= hour]
    return dimension[max(valid)] if valid else None


class Model:
    def __init__(self, draw: random.Random) -> None:
        self.records: Rows = {(meter, hour): draw.randrange(1, 100)
                              for meter in range(METERS) for hour in range(HOURS) if draw.random() < 0.6}
        self.homes: Rows = {(meter, LONG_AGO): meter for meter in range(METERS)}
        self.feeders: Rows = {(feeder, LONG_AGO): 0 for feeder in range(FEEDERS)}
        self.erased_before = [0] * METERS
        self.deleted: set[tuple[int, int]] = set()
        self.cutoff = 0
        self.saved: dict[str, Rows] = {"shifts": {}, "districts": {}}
        self.restate()

    def restate(self) -> None:
        """A saved window follows the records until it has lost one."""
        fresh: dict[str, Counter[tuple[int, ...]]] = {view: Counter() for view in self.saved}
        for (meter, hour), kwh in self.records.items():
            if (customer := as_of(self.homes, meter, hour)) is not None:
                fresh["shifts"][hour // 6 * 6, meter, customer] += kwh
            if (district := as_of(self.feeders, meter % FEEDERS, hour)) is not None:
                fresh["districts"][hour // 24 * 24, district] += kwh
        for view, old in self.saved.items():
            self.saved[view] = ({row: kwh for row, kwh in old.items() if row[0] < self.cutoff}
                                | {row: kwh for row, kwh in fresh[view].items() if row[0] >= self.cutoff})

    def erase(self, meter: int, before: int) -> None:
        if (customer := as_of(self.homes, meter, before)) is not None:
            self.homes[meter, before] = customer
        self.records, self.homes = ({row: value for row, value in rows.items()
                                     if row[0] != meter or row[1] >= before}
                                    for rows in (self.records, self.homes))
        self.saved["shifts"] = {row: kwh for row, kwh in self.saved["shifts"].items()
                                if row[1] != meter or row[0] + 6 > before}
        self.erased_before[meter] = max(self.erased_before[meter], before)

    def rows(self, view: str) -> Rows:
        stacked: Counter[tuple[int, ...]] = Counter()
        for (hour, meter, customer), kwh in self.saved["shifts"].items():
            stacked[(hour // 24 * 24, meter) if view == "days" else (hour // 72 * 72, customer)] += kwh
        return self.saved.get(view, dict(stacked))


class Utility:
    """Makes each change in the cluster and in the model."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.draw = random.Random(seed)
        self.model = Model(self.draw)
        self.retained_from = 0
        self.sql("""CREATE TABLE r (meter int, ts timestamptz, kwh int, feeder int, PRIMARY KEY (meter, ts))
                    WITH (event_time = 'ts', partitions = 3, retention = '100 days')""")
        self.sql("""CREATE TABLE homes (meter int, since timestamptz, customer int,
                    PRIMARY KEY (meter, since)) WITH (valid_from = 'since', colocate_with = 'r')""")
        self.sql("""CREATE TABLE feeders (feeder int, since timestamptz, district int,
                    PRIMARY KEY (feeder, since)) WITH (valid_from = 'since')""")
        for table, rows in ("homes", self.model.homes), ("feeders", self.model.feeders):
            self.sql(self.insert(table, rows))
        self.sql(self.insert("r", self.model.records))
        for view, (options, keys, source) in VIEWS.items():
            self.sql(f"""CREATE MATERIALIZED VIEW {view} WITH ({options} restate_within = 'forever') AS
                         SELECT window_start, {keys}, sum(kwh)::int AS kwh FROM {source}
                         GROUP BY window_start, {keys}""")
        self.sql("CALL seal('r', now())")

    def sql(self, statement: str) -> str:
        """Returns its warnings."""
        print(datetime.now().time(), statement[:150])
        warnings: list[str] = []
        with self.cluster[0].connect() as connection:
            connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary or ""))
            connection.execute(statement.encode())
        return "\n".join(warnings)

    @staticmethod
    def insert(table: str, rows: Rows) -> str:
        return f"INSERT INTO {table} VALUES " + ", ".join(
            f"({key}, '{at(hour)}', {value}{f', {key % FEEDERS}' if table == 'r' else ''})"
            for (key, hour), value in rows.items())

    def change_record(self) -> None:
        """A late record, a correction or a deletion."""
        model, kwh = self.model, self.draw.randrange(1, 100)
        meter, hour = row = self.draw.randrange(METERS), self.draw.randrange(HOURS)
        has_expired = hour // 24 * 24 < model.cutoff or hour < self.retained_from
        where = f"WHERE meter = {meter} AND ts = '{at(hour)}'"
        if row in model.deleted:
            return   # A feed cannot bring it back.
        if row not in model.records:
            body = f"meter,ts,kwh,feeder\n{meter},{at(hour)},{kwh},{meter % FEEDERS}\n"
            reply = self.cluster[1].http("/v1/tables/r/records", body, {"Content-Type": "text/csv"}).json()
            assert reply["saved"] == (not has_expired and hour >= model.erased_before[meter]), (row, reply)
            model.records |= {row: kwh} if reply["saved"] else {}
        elif has_expired:
            with pytest.raises(psycopg.Error, match="expired|retention"):
                self.sql(f"DELETE FROM r {where}")
        elif kwh > 30:
            self.sql(f"UPDATE r SET kwh = {kwh} {where}")
            model.records[row] = kwh
        else:
            self.sql(f"DELETE FROM r {where}")
            del model.records[row]
            model.deleted.add(row)

    def backdate(self) -> None:
        model = self.model
        table, rows, columns, view, size = self.draw.choice([
            ("homes", model.homes, ("meter", "customer"), "shifts", 6),
            ("feeders", model.feeders, ("feeder", "district"), "districts", 24)])
        key, since = self.draw.choice(sorted(row for row in rows if row[1] < HOURS))
        hour = self.draw.choice([since, self.draw.randrange(max(since, 0), HOURS)])
        value = (rows.get((key, hour), 0) + self.draw.randrange(1, 20)) % 20
        warning = self.sql(self.insert(table, {(key, hour): value}) if (key, hour) not in rows else
                           f"UPDATE {table} SET {columns[1]} = {value} "
                           f"WHERE {columns[0]} = {key} AND since = '{at(hour)}'")
        rows[key, hour] = value
        frozen_before = -(-model.cutoff // size) * size
        frozen = f'those of "{view}" up to {at(frozen_before).replace("+00:00", "Z")}'
        assert warning.partition(": ")[2] == (frozen if max(hour, 0) < frozen_before else "")

    def erase(self) -> None:
        meter, before = self.draw.randrange(2, METERS), self.draw.randrange(0, HOURS * 2 // 3, 3)
        call = f"""CALL erase('r', '{{"meter": {meter}}}'"""
        if self.draw.random() < 0.1:
            self.sql(f"{call})")
            self.model.erase(meter, 2 * HOURS)
        elif before % 6 and before // 6 * 6 < self.model.cutoff:
            if any(row[:2] == (before // 6 * 6, meter) for row in self.model.saved["shifts"]):
                with pytest.raises(psycopg.Error, match="shifts"):
                    self.sql(f"{call}, before => '{at(before + 1)}')")
        else:
            self.sql(f"{call}, before => '{at(before)}')")
            self.model.erase(meter, before)

    def change_some(self, count: int) -> None:
        kinds: list[Callable[[], None]] = [self.change_record, self.backdate, self.erase]
        for change in self.draw.choices(kinds, [4, 3, 2], k=count):
            change()
            self.model.restate()
            view = self.draw.choice(list(VIEWS))
            assert read(self.draw.choice(self.cluster.nodes), view) == self.model.rows(view), view

    def expire(self, before: int) -> None:
        """The last changes are not saved yet. A roll-up keeps a day more than the retention."""
        retention = hour_of(datetime.now(timezone.utc)) - before - 23.5
        self.sql(f"ALTER TABLE r SET (retention = '{round(retention * 60)} minutes')")
        self.retained_from = before + 24
        self.model.cutoff = max(hour for _, hour in self.model.records if hour < before) + 1
        self.model.records = {row: kwh for row, kwh in self.model.records.items() if row[1] >= before}
        eventually(lambda: self.cluster[0].sql("SELECT count(*) FROM r") == [(len(self.model.records),)])


def with_window(copy: Rows, view: str, message: Any) -> Rows:
    def keyed(rows: list[Any]) -> Rows:
        keys = VIEWS[view][1].split(", ")
        return {(int(hour_of(row["window_start"])), *(row[key] for key in keys)): row["kwh"] for row in rows}

    start, removed = hour_of(message["window_start"]), keyed(message["removed"])
    return {row: kwh for row, kwh in copy.items()
            if row not in removed and not (message["whole"] and row[0] == start)} | keyed(message["rows"])


def follow(node: Node, view: str, copies: dict[str, Rows], is_over: threading.Event) -> None:
    with subscribe(node, view=view, emit="changes", since=at(0)) as messages:
        for message in messages:
            assert "error" not in message
            if is_over.is_set():
                return
            if message["type"] == "window":
                copies[view] = with_window(copies[view], view, message)


def published(receiver: Receiver) -> dict[str, Rows]:
    copies: dict[str, Rows] = {view: {} for view in VIEWS}
    for view, hours in WINDOW_HOURS.items():
        for message in messages_in(post for post in list(receiver.posts) if post.path == f"/{view}"):
            if message["type"] == "clear":
                copies[view] = {row: kwh for row, kwh in copies[view].items()
                                if not clears(message, at(row[0] + hours))}
            else:
                copies[view] = with_window(copies[view], view, message)
    return copies


@pytest.mark.slow
@pytest.mark.parametrize("seed", [2])
def test_reads_subscribers_and_a_restore_equal_the_model(cluster: Cluster, tmp_path: Path, seed: int) -> None:
    utility = Utility(cluster, seed)
    copies: dict[str, Rows] = {view: {} for view in VIEWS}
    is_over = threading.Event()
    with ThreadPoolExecutor(len(VIEWS)) as pool, closing(Receiver()) as receiver:
        for view in VIEWS:
            utility.sql(f"""CREATE PUBLICATION {view} FOR TABLE {view}
                            WITH (connector = webhook, url = '{receiver.url}/{view}', "from" = '{at(0)}')""")
        followers = [pool.submit(follow, cluster[2], view, copies, is_over) for view in VIEWS]
        try:
            utility.change_some(40)
            utility.expire(utility.draw.randrange(72, 144))
            utility.change_some(40)
            utility.sql("ALTER TABLE r SET (retention = '100 days')")
            utility.retained_from = 0
            utility.change_some(10)
            cluster.run("backup", tmp_path)
            expected = {view: utility.model.rows(view) for view in VIEWS}
            try:
                eventually(lambda: copies == expected == published(receiver)
                           or any(follower.done() for follower in followers))
            finally:
                assert copies == expected
                assert published(receiver) == expected
        finally:
            is_over.set()
            for follower in followers:
                follower.result()
    assert {view: read(cluster[1], view) for view in VIEWS} == expected

    utility.sql("DROP TABLE homes, feeders, r CASCADE")
    cluster.run("restore", tmp_path)
    assert {view: read(cluster[0], view) for view in VIEWS} == expected

"""Makes every kind of change to the grid, and compares what it then reads with the model."""

from __future__ import annotations

import json
import math
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from copy import deepcopy
from dataclasses import replace
from itertools import count

from .actor import Actor, Run, now_ms
from .client import Failed, time_of, time_text
from .grid import (CREATE_GRID, DAY_MS, ERASED_FROM, FOR_LONG, HOUR_MS, NEW_VIEWS, RESTRICTED, TABLES,
                   WITHIN_MS, Grid, Windows)
from .history import LAKE_PERIOD_MS, ColumnAdding, GridRead, GridWindow, LakeChange, LakeOpening, Vacuum
from .lake import LakeReader

FIRST = time_of("2015-10-22T00:00Z")   # Europe's clocks go back three days later.
METERS, FEEDERS, VALUES = 5, 4, 1000
CHANGES = ["advance", "advance", "add_late_record", "send_versions", "update", "delete", "replay", "rewire",
           "move_feeder", "reload_wiring", "erase_past", "erase_meter", "replace_views", "change_retention",
           "back_up", "swap_column", "copy_to_temporary_table"]
HELD_BY_CHANGES_H = 50   # Changes keep one window of the records that are due, and a local day counts as two.
REST_S = 30   # Between two changes of one definition, since one that was given up may still be on its way.

Row = tuple[int, int, int]


class Inspector(Actor):
    def __init__(self, run: Run, name: str, grid: Grid) -> None:
        super().__init__(run, name)
        self.grid = grid

    def may_see(self, row: tuple[int, ...]) -> bool:
        return True

    def compare(self, relations: Iterable[str], change: str, through_copy: bool = False) -> None:
        """With `through_copy`, it reads a temporary table that has each relation's rows and hides it."""
        for relation in relations:
            select = f"CREATE TEMP TABLE {relation} AS TABLE {relation}; SELECT" if through_copy else "SELECT"
            view = self.grid.views.get(relation)
            since = self.grid.expiring_before if relation == "metered" or (view and not view.is_rollup) else 0
            columns = "member, window_start, n, total" if view else "id, ts, value"
            if relation == "metered_aside":
                expected: Iterable[tuple[int, ...]] = self.grid.deleted
                rows = [row[:3] for row in self.insist(f"{select} {columns}, aside_reason FROM {relation}")
                        if row[3] == "deleted" or time_of(row[1]) < self.grid.erased_before[row[0]]]
            else:
                expected, rows = self.grid.rows(relation), self.insist(f"{select} {columns} FROM {relation}")
            expected = filter(self.may_see, expected)
            shown = [(key, time_of(ts), *values) for key, ts, *values in rows]
            wanted, got = (Counter(row for row in each if row[1] >= since) for each in (expected, shown))
            self.run.recorder.add(GridRead(time.time(), relation, change, self.grid.retained_from,
                                           list(wanted - got), list(got - wanted)))

    def retained_from(self) -> int:
        """It has no watermark either while the table's clock does not answer."""
        while not (rows := self.insist("""SELECT retained_from + '999 microseconds' FROM millrace.tables
                                          WHERE table_name = 'metered' AND watermark IS NOT NULL""")):
            self.pause("the table's clock")
        return time_of(rows[0][0])


class Sweeper(Actor):
    def __init__(self, run: Run, name: str, lake: LakeReader | None) -> None:
        super().__init__(run, name)
        self.lake = lake

    def __call__(self) -> None:
        for _ in self.ticks(5, 20):
            self.sweep("SET statement_timeout = '10s'; VACUUM metered", 15)

    def sweep(self, statement: str, seconds: float) -> bool:
        """The lake is read at once, before it can make up for what VACUUM did not wait for."""
        start = time.time()
        if self.attempt(self.any_node(), statement, seconds) is None:
            return False
        self.run.recorder.add(Vacuum(start, time.time()))
        if self.lake:
            self.lake.read()
        return True


class Clerk(Inspector):
    """It alone writes the grid, and repeats each change until it is acknowledged. So it knows every answer.

    A request that it has given up changes nothing later, since versions only rise. While records are
    expiring, it changes only later ones: only so can it tell which saved windows must have a change.
    Each change returns whether it has had its turn.
    """

    def __init__(self, run: Run, name: str) -> None:
        """Returns once the grid has records. So no fault delays the first rows ahead of the clock."""
        super().__init__(run, name, Grid())
        self.now = FIRST
        self.meters = list[int]()
        self.versions = count(1)
        self.sent: list[tuple[str, str]] = []
        self.spares: dict[str, int] = {}   # A table's spare column is named by this number, and holds it.
        self.told: dict[str, Windows] = defaultdict(dict)
        self.last_made: dict[str, float] = {}
        self.backups: list[tuple[str, Grid]] = []   # Their names, and what a restore of each must give.
        self.tenant: Inspector | None = None        # Once there is one, it reads after each change too.
        self.lake = LakeReader(run, "lake_reader", run.lake) if run.lake else None
        self.lacks_lake = bool(self.lake)
        self.sweeper = Sweeper(run, "sweeper", self.lake)
        for statement in CREATE_GRID:
            self.insist(statement)
        for view in [] if run.is_upgrading else NEW_VIEWS:
            self.insist(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {view.definition()}")
            self.grid.add_view(view)
        self.swap_column()
        self.make("begin")

    def __call__(self) -> None:
        [sweeper] = self.run.start([self.sweeper])
        for change in self.deal():
            if self.lacks_lake and not self.run.is_upgrading:
                self.open_lake()
            self.make(change)
            time.sleep(self.random.uniform(0, 0.2))
        sweeper.join()

    def deal(self) -> Iterator[str]:
        """Goes on after the load until it has made each change, since faults can hold retention back."""
        while True:
            for change in self.random.sample(CHANGES, len(CHANGES)):
                is_through = self.grid.retained_from and set(self.last_made) >= set(CHANGES)
                if self.run.given_up.is_set() or (is_through and self.run.load_over.is_set()):
                    return
                yield change

    def make(self, change: str) -> None:
        start = time.time()
        if not getattr(self, change)():
            return
        self.last_made[change] = end = time.time()
        if self.lake:
            self.run.recorder.add(LakeChange(start, end, self.grid.news, self.now, self.grid.erasure))
        self.grid.news, self.grid.erasure = [], None
        self.grid.recompute()
        for view, windows in self.grid.windows.items():
            told, self.told[view] = self.told[view], {at: windows[at] for at in windows if at <= self.now}
            for at in {*told, *self.told[view]}:
                if (rows := windows.get(at, [])) != told.get(at, []):
                    self.run.recorder.add(GridWindow(start, end, view, at, rows, change))
        reaches_all = change in ("erase_past", "erase_meter", "change_retention")
        relations = self.grid.relations()
        self.compare(relations if reaches_all else self.random.sample(relations, 3), change)
        if self.tenant:
            self.tenant.compare([self.random.choice(RESTRICTED)], "as_tenant")

    def open_lake(self) -> None:
        """Retention waits for this, so the lake is owed every period."""
        start = time.time()
        create = f"""CREATE PUBLICATION lake FOR TABLE metered WITH (
                       connector = 'parquet', location = '{self.run.lake}', period = '{LAKE_PERIOD_MS} ms',
                       rewrite_every = '{self.random.choice([1, 4, 12])} seconds', from = '-infinity',
                       hold_retention = {FOR_LONG}, enabled = false)"""
        # It is replaced only if the first try had no answer, and it writes nothing until then.
        self.insist(f"DROP PUBLICATION IF EXISTS lake; {create}")
        self.insist("ALTER PUBLICATION lake SET (enabled = true)")
        self.run.recorder.add(LakeOpening(start, time.time()))
        self.lacks_lake = False

    def conclude(self) -> None:
        """Once the faults are over."""
        while not self.sweeper.sweep("VACUUM metered", 60):
            self.pause("VACUUM")
        self.compare(self.grid.relations(), "vacuum")

    # What the changes share.

    def write(self, table: str, rows: list[Row], is_replayed: bool = True) -> None:
        """Later rows have higher versions, and all are sent in any order."""
        spare = self.spares.get(table)
        heading, field = (f"spare_{spare},", f"{spare},") if spare else ("", "")
        lines = [f"{field}{key},{time_text(ts)},{value},{next(self.versions)}\n" for key, ts, value in rows]
        order = self.random.sample(range(len(rows)), len(rows))
        body = "".join([f"{heading}id,ts,value,version\n", *(lines[place] for place in order)])
        expired = [(number, "expired") for number, place in enumerate(order, 1)
                   if self.is_cut(table, rows[place][1])]
        reply = self.save(table, body, "?on_error=aside" if expired else "")
        if expired:
            self.expect(body, expired, [(row["row"], row["reason"]) for row in reply["aside"]])
        if is_replayed:
            self.sent.append((table, body))
        for key, ts, value in rows:
            if not self.is_cut(table, ts):
                self.grid.put(table, key, ts, value)

    def value(self) -> int:
        return self.random.randrange(VALUES)

    def past(self, since: int) -> int:
        """A time that is often an hour's edge, and often among the first or the last."""
        since = max(since, FIRST, self.grid.expiring_before)
        ts = since + int((self.now - since) * self.random.betavariate(0.4, 0.4))
        return ts + -ts % self.random.choice([1000, HOUR_MS])

    def stored(self, table: str, key: int) -> list[int]:
        """The times of one of the key's rows, or of a few in a row."""
        times = sorted(ts for ts in self.grid.tables[table][key]
                       if self.grid.expiring_before <= ts < self.now + DAY_MS
                       and not (table == "metered" and ts in self.doubtful_hour()))
        first = self.random.randrange(len(times) or 1)
        if times and self.is_cut(table, times[0]) and self.random.random() < 0.5:
            first = 0
        return times[first:][:self.random.choice([1, 1, 5])]

    def doubtful_hour(self) -> range:
        """The first whole hour, if it has lost records that PREVIOUS reaches back to. Otherwise it is empty.

        It is closed to changes if such a view was published by then, which is up to another client.
        """
        reached = self.grid.retained_from + WITHIN_MS
        return range(self.grid.first_whole_hour(), reached + -reached % HOUR_MS)

    def is_cut(self, table: str, ts: int) -> bool:
        """Whether retention has cut into the hour of a record, which can then neither come nor change."""
        return table == "metered" and ts < self.grid.first_whole_hour()

    def expect(self, request: str, wanted: Iterable[object], got: Iterable[object],
               change: str = "cut_hour") -> None:
        lacked, extra = Counter(wanted), Counter(got)
        self.run.recorder.add(GridRead(time.time(), request, change, self.grid.retained_from,
                                       list(lacked - extra), list(extra - lacked)))

    def edit(self, statement: str, table: str, key: int, times: list[int]) -> list[int]:
        """Returns the times that it has changed. If one of them is in the cut hour, it must change none."""
        version = next(self.versions)
        statement = f"""{statement.format(version)} WHERE id = {key} AND version < {version}
                        AND ts BETWEEN '{time_text(times[0])}' AND '{time_text(times[-1])}'"""
        if not self.is_cut(table, times[0]):
            self.insist(statement)
            return times
        self.expect(statement, ["55000"], [self.outcome_of(statement)])
        return []

    def outcome_of(self, statement: str) -> str:
        """Repeats it until it succeeds, or is refused for the time of its records."""
        while True:
            start, node = time.time(), self.any_node()
            try:
                self.run.client.sql(node, statement)
                return "done"
            except Failed as error:
                if "'55000'" in str(error):
                    return "55000"
                self.note_refusal(start, node, statement, error)
            self.pause(statement)

    def install(self, meter: int) -> None:
        """It gets rows ahead of the clock too. An erasure takes those, but would not refuse their replay."""
        self.meters.append(meter)
        ahead = [(meter, now_ms() + seconds * 1000, 0) for seconds in range(0, 500, 10)]
        self.write("metered", ahead, is_replayed=False)
        self.write("wiring", ahead[::10], is_replayed=False)
        self.write("wiring", [(meter, self.now + 2 * HOUR_MS, meter % FEEDERS)])

    def has_rested(self, change: str) -> bool:
        return time.time() > self.last_made.get(change, 0) + REST_S

    # The changes.

    def begin(self) -> bool:
        """One feeder has no district yet."""
        self.write("districts", [(feeder, FIRST, feeder) for feeder in range(1, FEEDERS)])
        for meter in range(METERS):
            self.install(meter)
            self.advance(hours=30)
        return True

    def advance(self, hours: int = 6) -> bool:
        """The newest hour of records stays open."""
        times = range(self.now + HOUR_MS, self.now + (hours + 1) * HOUR_MS, 60_000)
        self.write("metered", [(meter, ts, self.value())
                               for meter in self.meters for ts in self.random.sample(times, 2 * hours)])
        self.now += hours * HOUR_MS
        self.insist(f"CALL seal('metered', '{time_text(self.now)}')")
        return True

    def add_late_record(self) -> bool:
        meter = self.random.choice(self.meters)
        rows = [(meter, self.past(self.doubtful_hour().stop), self.value())]
        last_cut = self.grid.first_whole_hour() - 1
        if last_cut >= max(self.grid.retained_from, self.grid.erased_before[meter]):
            rows.append((meter, last_cut, self.value()))
        self.write("metered", rows)
        return True

    def send_versions(self) -> bool:
        meter = self.random.choice(self.meters)
        self.write("metered", [(meter, ts, self.value()) for ts in self.stored("metered", meter) * 3])
        return True

    def update(self) -> bool:
        meter = self.random.choice(self.meters)
        if times := self.stored("metered", meter):
            statement = "UPDATE metered SET value = value + 7, version = {}"
            for ts in self.edit(statement, "metered", meter, times):
                self.grid.put("metered", meter, ts, self.grid.tables["metered"][meter][ts] + 7)
        return bool(times)

    def delete(self) -> bool:
        return self.delete_from("metered", self.random.choice(self.meters))

    def delete_from(self, table: str, key: int) -> bool:
        if times := self.stored(table, key):
            for ts in self.edit(f"DELETE FROM {table}", table, key, times):
                self.grid.delete(table, key, ts)
        return bool(times)

    def replay(self) -> bool:
        for table, body in self.random.choices(self.sent, k=3):
            self.save(table, body, "?on_error=aside")
        return True

    def rewire(self) -> bool:
        return self.change_dimension("wiring", self.random.choice(self.meters))

    def move_feeder(self) -> bool:
        return self.change_dimension("districts", self.random.randrange(FEEDERS))

    def reload_wiring(self) -> bool:
        """A new version with the old value may reach expiring records too, and must not keep those."""
        ts, feeder = min(self.grid.tables["wiring"][self.meters[0]].items())
        if ts < self.now:
            self.write("wiring", [(self.meters[0], ts, feeder)])
        return True

    def change_dimension(self, table: str, key: int) -> bool:
        """Cancels rows, or amends one, announces one or backdates one, also to where no records are left."""
        if self.random.random() < 0.2:
            return self.delete_from(table, key)
        times = [*self.stored(table, key)[:1], self.now + HOUR_MS // 2, self.past(FIRST), self.past(FIRST)]
        self.write(table, [(key, self.random.choice(times), self.random.randrange(FEEDERS))])
        return True

    def erase_past(self) -> bool:
        """It is refused during an upgrade, since the table has colocated dimensions."""
        if self.run.is_upgrading:
            return False
        before = self.past(FIRST)
        if before < self.grid.first_whole_hour():   # Nothing finer is left to divide an hour by.
            before -= before % HOUR_MS
        return self.erase(self.random.choice(self.meters), before)

    def erase_meter(self) -> bool:
        if not self.erase(self.meters[0], math.inf):
            return False
        self.install(self.meters.pop(0) + METERS)
        return True

    def erase(self, meter: int, before: float) -> bool:
        """Not while the meter has records that may be going: the windows that have lost theirs stay."""
        if any(ts < self.grid.expiring_before for ts in self.grid.tables["metered"][meter]):
            return False
        bound = f", before => '{time_text(int(before))}'" if before < math.inf else ""
        call = f"CALL erase('metered', '{json.dumps({'id': meter})}'{bound})"
        if is_repeated := self.attempt(self.any_node(), call) is None:
            self.insist(call)
        latest = {table: max(self.grid.tables[table][meter]) for table in ERASED_FROM}
        for grid in self.grid, *(grid for _, grid in self.backups):
            grid.erase(meter, before)
        if is_repeated or before < math.inf:   # A call that was given up could still take the next rows.
            return True
        # The key's later rows are saved, even where it has just lost one.
        self.grid.erased_before[meter] = now_ms() + 60_000
        for table, ts in latest.items():
            if ts > self.grid.erased_before[meter]:
                self.write(table, [(meter, ts, 1), (meter, ts - 1, 1)])
        return True

    def replace_views(self) -> bool:
        if not self.has_rested("replace_views"):
            return False
        views = self.grid.views
        for name in "priced", "priced_days":
            view = replace(views[name], factor=views[name].factor + 1)
            self.insist(f"CREATE OR REPLACE MATERIALIZED VIEW {view.definition()}")
            views[view.name] = view
        return True

    def change_retention(self) -> bool:
        """Shortens it, or lengthens it again once records have gone.

        It waits for the end of an upgrade, during which an erasure cannot lower totals without records.
        """
        if self.run.is_upgrading or self.lacks_lake or not self.has_rested("change_retention"):
            return False
        if not self.grid.expiring_before:
            first = min(ts for _, ts, _ in self.grid.rows("metered")) // HOUR_MS + HELD_BY_CHANGES_H
            last = (self.now - DAY_MS) // HOUR_MS
            if first >= last or (self.grid.retained_from and self.run.load_over.is_set()):
                return False
            due = self.random.randint(first + 1, last) * HOUR_MS
            self.grid.expiring_before = due + HOUR_MS
            # It ends within an hour, so that the hour which it cuts keeps some records.
            self.insist(f"ALTER TABLE metered SET (retention = '{(now_ms() - due) // 1000 - 1200} seconds')")
        elif self.retained_from() > self.grid.retained_from:
            self.insist("ALTER TABLE metered SET (retention = '40 years')")
            self.grid.expire(self.retained_from())
        else:
            return False
        return True

    def swap_column(self) -> bool:
        """Each table gains a spare column and loses its former one, whose field the replays go on sending."""
        if self.run.is_upgrading or not self.has_rested("swap_column"):
            return False
        for table in TABLES:
            old, new, start = self.spares.get(table), next(self.versions), time.time()
            self.insist(f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS spare_{new} int")
            self.run.recorder.add(ColumnAdding(start, time.time(), table))
            if old:
                self.expect_no_row(table, f"spare_{old} <> {old}")
                self.insist(f"ALTER TABLE {table} DROP COLUMN IF EXISTS spare_{old}")
            self.expect_no_row(table, f"spare_{new} IS NOT NULL")
            self.spares[table] = new
        return True

    def expect_no_row(self, table: str, condition: str) -> None:
        query = f"SELECT id, ts FROM {table} WHERE {condition}"
        self.expect(query, [], map(tuple, self.insist(query)), "swap_column")

    def copy_to_temporary_table(self) -> bool:
        if self.run.is_upgrading:
            return False
        self.compare(self.random.sample(self.grid.relations(), 2), "temporary_table", through_copy=True)
        return True

    def back_up(self) -> bool:
        if not self.run.backups:
            return True
        if not self.has_rested("back_up") or not (name := self.take_backup()):
            return False
        self.backups.append((name, deepcopy(self.grid)))
        return True

    def take_backup(self) -> str | None:
        output = self.command("backup", self.location())
        return output and output.split(" as backup ")[1].split(":")[0]

    def location(self) -> str:
        return f"{self.run.backups}-of-grid"

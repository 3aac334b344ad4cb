"""One table with two dimensions and every kind of view: in SQL, and as a model of what each read gives."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from functools import cache
from itertools import pairwise
from zoneinfo import ZoneInfo

HOUR_MS, DAY_MS = 3_600_000, 86_400_000
FOR_LONG = "'20000 days'"
LEAST_PICKED = 500   # A view of rows leaves out lower readings.
WITHIN_MS = 1_200_000

Series = dict[int, dict[int, int]]     # A table's values, by id and time.
Windows = dict[int, list[list[int]]]   # By their ends. A row is a group, its count and its total.


@cache
def window_of(ts: int, zone: str) -> tuple[int, int]:
    """The zone's day, or without a zone the hour."""
    if not zone:
        return ts - ts % HOUR_MS, ts - ts % HOUR_MS + HOUR_MS
    start = datetime.fromtimestamp(ts // 1000, ZoneInfo(zone)).replace(hour=0, minute=0, second=0)
    return int(start.timestamp()) * 1000, int((start + timedelta(days=1)).timestamp()) * 1000


def in_force(history: dict[int, int], at: int) -> int | None:
    earlier = [since for since in history if since <= at]
    return history[max(earlier)] if earlier else None


@dataclass(frozen=True)
class GridView:
    name: str
    group: str          # A key of GROUPS.
    zone: str = ""      # As in window_of().
    source: str = ""    # The view that it is stacked on.
    is_rollup: bool = True
    factor: int = 1
    picks: bool = False  # In place of a total, it has the meter with the greatest value.
    is_of_rows: bool = False   # Its windows last a second, so a closed one has one row for a meter at most.
    reach: int = 0      # If it joins PREVIOUS, within this. Its values are then the differences from that.
    # Its groups and totals pass through a bytea and a time. A view on a view reads them from those columns.
    is_typed: bool = False

    def window_of(self, ts: int) -> tuple[int, int]:
        return (ts - ts % 1000, ts - ts % 1000 + 1000) if self.is_of_rows else window_of(ts, self.zone)

    def definition(self) -> str:
        size = f"'1 day', zone => '{self.zone}'" if self.zone else "'1 hour'"
        rows = f"{self.source}, window_start" if self.source else "metered, ts"
        count, value = ("sum(n)", "total") if self.source else ("count(*)", "m.value")
        joins = JOINS if self.group == "district" else ""
        if self.reach:
            joins += f" JOIN PREVIOUS(metered, m.ts, within => '{self.reach} ms') p ON p.id = m.id"
            value = "(m.value - p.value)"
        if self.is_typed and self.source:
            value = "extract(epoch FROM clock) * 1000"
        total, rest = f"sum({value} * {self.factor})", "GROUP BY 1, 2, 3"
        more = ", m.ts" if self.is_of_rows else ""
        if self.is_typed and not self.source:
            more = f", {MARK} AS mark, time '00:00' + {total} * interval '1 ms' AS clock"
            rest += ", 6"
        if self.is_of_rows:
            size, count, total, rest = "'1 second'", "1", value, f"WHERE m.value >= {LEAST_PICKED}"
        if self.picks:
            total = f"max_by({'m.member' if self.source else 'm.id'}, {value})"
        return f"""{self.name} WITH (restate_within = 'forever'
                                     {f", retention = {FOR_LONG}" if self.is_rollup else ""}) AS
            SELECT window_start, window_end, {GROUPS[self.group]} AS member, {count}::bigint AS n,
                   {total}::bigint AS total {more}
            FROM TUMBLE({rows}, {size}) m {joins} {rest}"""


GROUPS = {"meter": "m.id", "district": "coalesce(d.value, -1)", "same": "member", "parity": "member % 2",
          "marked": "convert_from(btrim(mark, '\\x00ff'), 'UTF8')::int"}
MARK = "bytea '\\x00' || convert_to(m.id::text, 'UTF8') || bytea '\\xff00'"
JOINS = "JOIN AS_OF(wiring, m.ts) w ON w.id = m.id LEFT JOIN AS_OF(districts, m.ts) d ON d.id = w.value"
VIEWS = [GridView("meter_hours", "meter"),
         GridView("meter_days", "same", "Europe/Berlin", "meter_hours"),
         GridView("total_days", "parity", "Europe/London", "meter_hours"),
         GridView("district_hours", "district"),
         GridView("district_days", "same", "Europe/Berlin", "district_hours"),
         GridView("priced", "district", is_rollup=False),
         GridView("priced_days", "meter", "Europe/Berlin", is_rollup=False)]
# The previous release lacks max_by(), views of rows, PREVIOUS, time and bytea.
NEW_VIEWS = [GridView("district_peaks", "district", picks=True),
             GridView("peak_days", "parity", "Europe/Berlin", "meter_hours", picks=True),
             GridView("high_readings", "meter", is_of_rows=True),
             GridView("high_steps", "meter", is_rollup=False, is_of_rows=True, reach=WITHIN_MS),
             GridView("district_steps", "district", is_rollup=False, reach=WITHIN_MS),
             GridView("typed_hours", "meter", is_typed=True),
             GridView("typed_days", "marked", "Europe/Berlin", "typed_hours", is_typed=True)]
# Their values are a meter's reading, a meter's feeder, and a feeder's district.
TABLES = {"metered": "event_time = 'ts', partitions = 3, feed_timeout = 'never'",
          "wiring": "valid_from = 'ts', colocate_with = 'metered'", "districts": "valid_from = 'ts'"}
ERASED_FROM = ["metered", "wiring"]
# A row policy on each of these lets a tenant see the even meters. Their first column is the meter.
RESTRICTED = ["metered", "meter_hours", "meter_days", "priced_days"]
CREATE_GRID = [
    *(f"""CREATE TABLE IF NOT EXISTS {table} (id int, ts timestamptz, value int, version int NOT NULL,
            PRIMARY KEY (id, ts)) WITH (version_column = 'version', {options})"""
      for table, options in TABLES.items()),
    *(f"CREATE MATERIALIZED VIEW IF NOT EXISTS {view.definition()}" for view in VIEWS),
    "CALL open_feed('metered', 'silent')"]   # So only `seal` moves the watermark.


class Grid:
    """After changing its tables or views, call recompute()."""

    def __init__(self) -> None:
        self.tables: dict[str, Series] = {table: defaultdict(dict) for table in TABLES}
        self.deleted: set[tuple[int, int, int]] = set()   # The records that the audit trail has as such.
        # What the current change has done to the lake, as in LakeChange. The clerk clears these.
        self.news: list[tuple[int, int, int | None]] = []
        self.erasure: tuple[int, float] | None = None
        self.erased_before: dict[int, float] = defaultdict(float)
        self.retained_from = 0
        self.expiring_before = 0   # Records before it may go at any moment.
        self.views = {view.name: view for view in VIEWS}
        self.windows: dict[str, Windows] = {view.name: {} for view in VIEWS}

    def add_view(self, view: GridView) -> None:
        self.views[view.name], self.windows[view.name] = view, {}

    def relations(self) -> list[str]:
        return [*TABLES, "metered_aside", *self.views]

    def put(self, table: str, key: int, ts: int, value: int) -> None:
        if table not in ERASED_FROM or ts >= self.erased_before[key]:
            self.tables[table][key][ts] = value
            if table == "metered":
                self.news.append((key, ts, value))

    def delete(self, table: str, key: int, ts: int) -> None:
        value = self.tables[table][key].pop(ts)
        if table == "metered":
            self.deleted.add((key, ts, value))
            self.news.append((key, ts, None))

    def first_whole_hour(self) -> int:
        return self.retained_from + -self.retained_from % HOUR_MS

    def expire(self, retained_from: int) -> None:
        """Retention has stopped, and says that it got that far."""
        self.retained_from = max(self.retained_from, min(retained_from, self.expiring_before))
        self.expiring_before = 0
        for meter in self.tables["metered"]:
            self._forget("metered", meter, self.retained_from)

    def erase(self, meter: int, before: float) -> None:
        feeder = in_force(self.tables["wiring"][meter], int(before)) if before < math.inf else None
        self.erased_before[meter] = max(self.erased_before[meter], before)
        self.erasure = meter, before
        self.news += [(meter, ts, None) for ts in self.tables["metered"][meter]
                      if self.first_whole_hour() <= ts < before]
        for table in ERASED_FROM:
            self._forget(table, meter, before)
        if feeder is not None:
            self.put("wiring", meter, int(before), feeder)
        self.deleted = {(key, ts, value) for key, ts, value in self.deleted if key != meter or ts >= before}
        for view in self.views.values():
            if view.is_rollup and view.group == "meter":
                ends = self.windows[view.name]
                ends |= {end: [row for row in ends[end] if row[0] != meter] for end in ends if end <= before}

    def _forget(self, table: str, key: int, before: float) -> None:
        self.tables[table][key] = {ts: value for ts, value in self.tables[table][key].items() if ts >= before}

    def recompute(self) -> None:
        for view in self.views.values():
            groups: dict[tuple[int, int, int], list[tuple[int, int, int]]] = defaultdict(list)
            for ts, key, count, total in self._input(view):
                if (member := self._member(view, key, ts)) is not None:
                    groups[view.window_of(ts)[1], member, ts * view.is_of_rows].append((total, key, count))
            windows = {end: rows for end, rows in self.windows[view.name].items() if self._stays(view, end)}
            for (end, member, _), group in sorted(groups.items()):
                if not self._stays(view, end):
                    totals, _, counts = zip(*group)
                    total = max(group)[1] if view.picks else sum(totals) * view.factor
                    windows.setdefault(end, []).append([member, sum(counts), total])
            self.windows[view.name] = windows

    def _stays(self, view: GridView, end: int) -> bool:
        """Whether the window has lost input, and so stays as it is. No source here loses a window."""
        return not view.source and view.window_of(end - 1)[0] - view.reach < self.retained_from

    def _input(self, view: GridView) -> Iterator[list[int]]:
        if view.source:
            return ([end - 1, *row] for end, rows in self.windows[view.source].items() for row in rows)
        return self._readings(view)

    def _readings(self, view: GridView) -> Iterator[list[int]]:
        for meter, values in self.tables["metered"].items():
            for before, ts in pairwise([None, *sorted(values)]):
                if ts is None or (view.is_of_rows and values[ts] < LEAST_PICKED):
                    continue
                if not view.reach:
                    yield [ts, meter, 1, values[ts]]
                elif before is not None and before >= ts - view.reach:
                    yield [ts, meter, 1, values[ts] - values[before]]

    def _member(self, view: GridView, key: int, ts: int) -> int | None:
        if view.group != "district":
            return key % 2 if view.group == "parity" else key
        if (feeder := in_force(self.tables["wiring"][key], ts)) is None:
            return None
        district = in_force(self.tables["districts"][feeder], ts)
        return -1 if district is None else district

    def rows(self, relation: str) -> list[tuple[int, ...]]:
        """An id or a group, a time or a window's start, and the values."""
        if relation in self.tables:
            return [(key, *each) for key, values in self.tables[relation].items() for each in values.items()]
        view = self.views[relation]
        rows = [(member, view.window_of(end - 1)[0], *values)
                for end, rows in self.windows[relation].items() for member, *values in rows]
        return [row for row in rows if view.is_rollup or row[1] - view.reach >= self.retained_from]

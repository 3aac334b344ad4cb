"""Readings that a roll-up joins to a colocated dimension and a small one, while all three change."""

from __future__ import annotations

import time
from collections import Counter
from itertools import count

from .actor import Run
from .client import time_of, time_text
from .corrections import Corrector
from .history import JoinedRead

METERS = 40
FEEDERS = 5
DAY_MS = 86_400_000
CREATE = [
    """CREATE TABLE IF NOT EXISTS metered (meter int, ts timestamptz, load int, PRIMARY KEY (meter, ts))
       WITH (event_time = 'ts', lateness = '1 hour', partitions = 3)""",
    *(f"""CREATE TABLE IF NOT EXISTS {table} (id int, since timestamptz, value int, version int NOT NULL,
            PRIMARY KEY (id, since)) WITH (valid_from = 'since', version_column = 'version' {more})"""
      for table, more in [("wiring", ", colocate_with = 'metered'"), ("districts", "")]),
    """CREATE MATERIALIZED VIEW IF NOT EXISTS district_load WITH (retention = '1 year') AS
       SELECT window_start, window_end, d.value AS district, sum(load) AS load
       FROM TUMBLE(metered, ts, '1 second') m JOIN AS_OF(wiring, m.ts) w ON w.id = m.meter
       LEFT JOIN AS_OF(districts, m.ts) d ON d.id = w.value GROUP BY 1, 2, 3"""]


class Rewirer(Corrector):
    """It alone writes these tables, and repeats each write until it is acknowledged. So it knows the view."""

    def __init__(self, run: Run, name: str) -> None:
        super().__init__(run, name)
        self.versions = count(1)
        self.readings: list[tuple[int, int, int]] = []
        # By table and id, the value from each time on.
        self.histories: dict[tuple[str, int], dict[int, int]] = {}

    def __call__(self) -> None:
        for statement in CREATE:
            self.insist(statement)
        for now, _ in zip(count(self.run.began // 1000 * 1000 - DAY_MS, 1000), self.ticks(0.1, 0.5)):
            readings = [(meter, now + 2000, self.random.randrange(100)) for meter in range(METERS)]
            self.write("metered", "meter,ts,load",
                       [f"{m},{time_text(ts)},{load}" for m, ts, load in readings])
            self.readings += readings
            for _ in range(3):
                self.rewire("wiring", self.random.randrange(METERS), now)
            self.rewire("districts", self.random.randrange(FEEDERS), now)
            self.insist(f"CALL seal('metered', '{time_text(now)}')")
            self.read(now - 30_000, now)
            sealed = now
        if self.readings:
            self.read(0, sealed)

    def write(self, table: str, header: str, lines: list[str]) -> None:
        self.repeat(lambda: self.send("\n".join([header, *lines, ""]), table))

    def rewire(self, table: str, key: int, now: int) -> None:
        """Announces a change, backdates one, amends one or cancels one."""
        history, version = self.histories.setdefault((table, key), {}), next(self.versions)
        amends = history and self.random.random() < 0.4
        since = self.random.choice(list(history)) if amends else now + 1000 * self.random.randint(-20, 5)
        if amends and self.random.random() < 0.5:
            del history[since]
            self.repeat(lambda: self.change(f"""DELETE FROM {table} WHERE id = {key}
                                                AND since = '{time_text(since)}' AND version < {version}"""))
        else:
            history[since] = self.random.randrange(FEEDERS)
            self.write(table, "id,since,value,version",
                       [f"{key},{time_text(since)},{history[since]},{version}"])

    def as_of(self, table: str, key: int, at: int) -> int:
        history = self.histories.get((table, key), {})
        return history.get(max((since for since in history if since <= at), default=0), -1)

    def read(self, begin: int, end: int) -> None:
        loads = Counter[tuple[int, int]]()
        for meter, at, load in self.readings:
            if begin <= at < end and (feeder := self.as_of("wiring", meter, at)) >= 0:
                loads[at, self.as_of("districts", feeder, at)] += load
        expected = {(*group, load) for group, load in loads.items()}
        rows = self.insist(f"""SELECT window_start, coalesce(district, -1), load FROM district_load
                               WHERE window_end > '{time_text(begin)}'
                                 AND window_end <= '{time_text(end)}'""")
        shown = {(time_of(start), district, load) for start, district, load in rows}
        self.run.recorder.add(JoinedRead(time.time(), [list(row) for row in sorted(expected - shown)],
                                         [list(row) for row in sorted(shown - expected)]))

"""Old records that have summaries, and are corrected, deleted and erased all the same."""

from __future__ import annotations

import re
import time
from collections import defaultdict

from .actor import Actor, Run
from .client import time_of, time_text
from .history import SummarizedRead

METERS, SPARE_METERS, SITES, HOURS, HOUR_S, VALUES = 20, 2, 3, 2, 3600, 900_001
TOTALS = "site, count(*), sum(value), min(value), max(value)"
AD_HOC = f"SELECT date_trunc('hour', ts), {TOTALS} FROM archive GROUP BY 1, 2"
FROM_VIEW = "SELECT window_start, site, count, sum, min, max FROM archive_hourly"


class Historian(Actor):
    """It alone writes its table, and repeats each change until it is acknowledged. So it knows the totals.

    A request that it has given up changes nothing later: versions only rise, and no record comes back.
    """

    def __init__(self, run: Run, name: str) -> None:
        """Returns once summaries answer."""
        super().__init__(run, name)
        self.values = {(meter, second): (second * 7919 + meter * 104_729) % VALUES
                       for meter in range(METERS) for second in range(HOURS * HOUR_S)}
        self.insist("""CREATE TABLE IF NOT EXISTS archive (meter int, ts timestamptz, site int, value int,
                         version int NOT NULL, PRIMARY KEY (meter, ts))
                       WITH (event_time = 'ts', version_column = 'version', partitions = 1)""")
        for start in range(0, HOURS * HOUR_S, HOUR_S):
            self.insist(f"""INSERT INTO archive
                            SELECT m, to_timestamp(s), m % {SITES}, (s * 7919 + m * 104729) % {VALUES}, 1
                            FROM generate_series({start}, {start + HOUR_S - 1}) s,
                                 generate_series(0, {METERS + SPARE_METERS - 1}) m""", 60)
            self.insist(f"CALL seal('archive', to_timestamp({start + HOUR_S}))")
        # Only a merge writes summaries. VACUUM makes one at once, of each file that has an erased record.
        for spare in range(METERS, METERS + SPARE_METERS):
            self.insist(f"""CALL erase('archive', '{{"meter": {spare}}}')""")
            self.insist("VACUUM archive", 60)
        while not self.has_summaries():
            self.pause("summaries")
        self.insist(f"""CREATE MATERIALIZED VIEW IF NOT EXISTS archive_hourly AS SELECT window_start, {TOTALS}
                        FROM TUMBLE(archive, ts, '1 hour') GROUP BY 1, 2""")

    def __call__(self) -> None:
        for version, _ in enumerate(self.ticks(0.3, 1), 2):
            self.amend(version)
            self.read()
        self.read()

    def has_summaries(self) -> bool:
        return bool(re.search("Summaries used: [1-9]", str(self.insist(f"EXPLAIN ANALYZE {AD_HOC}"))))

    def amend(self, version: int) -> None:
        """Half of the meters are left alone, so that answers mix summaries and records."""
        meter, until = self.random.randrange(METERS // 2), self.random.randrange(HOURS * HOUR_S)
        how = self.random.choices(["update", "delete", "erase"], [6, 3, 1])[0]
        since = 0 if how == "erase" else until - self.random.choice([1, 10, 1000])
        these = f"WHERE meter = {meter} AND ts >= to_timestamp({since}) AND ts < to_timestamp({until})"
        statement = {
            "update": f"""UPDATE archive SET value = value / 2, version = {version}
                          {these} AND version < {version}""",
            "delete": f"DELETE FROM archive {these}",
            "erase": f"""CALL erase('archive', '{{"meter": {meter}}}',
                                    before => '{time_text(until * 1000)}')"""}[how]
        self.insist(statement)
        for second in range(since, until):
            value = self.values.pop((meter, second), None)
            if value is not None and how == "update":
                self.values[meter, second] = value // 2
        if how == "erase":
            self.attempt(self.any_node(), "SET statement_timeout = '2s'; VACUUM archive")

    def read(self) -> None:
        groups = defaultdict(list)
        for (meter, second), value in self.values.items():
            groups[second // HOUR_S * HOUR_S * 1000, meter % SITES].append(value)
        expected = sorted([*group, len(each), sum(each), min(each), max(each)]
                          for group, each in groups.items())
        for query in AD_HOC, FROM_VIEW:
            shown = sorted([time_of(hour), *rest] for hour, *rest in self.insist(query))
            self.run.recorder.add(SummarizedRead(time.time(), query, shown, expected))

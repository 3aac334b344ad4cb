"""The table and views of a fault run: in SQL, and what they mean in Python."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import Any

from .history import ALLOWED_LATENESS_MS, FEED_TIMEOUT_S, LATENESS_MS, Record, View

METERS, SITES, VALUES = 200, 4, 1_000_000
AGGREGATES = {"n": "count(*)", "total": "sum(value)", "low": "min(value)", "meters": "count(DISTINCT meter)",
              "sevenths": "sum(value::double precision / 7)"}

EACH_SECOND = View("each_second", 1000, 1000, "site", is_rollup=True)
SLIDING = View("sliding", 2000, 20_000, "site", VALUES // 4)
BY_METER = View("by_meter", 2000, 4000, "meter", is_rollup=True)
TOP_METERS = View("top_meters", 1000, 3000, "meter", top=5)
STACKED = View("stacked", 2000, 6000, "site", is_rollup=True, is_stacked=True)
STANDING_VIEWS = [EACH_SECOND, SLIDING, BY_METER, TOP_METERS, STACKED]

CREATE_TABLE = f"""
    CREATE TABLE IF NOT EXISTS readings (meter bigint, ts timestamptz, site int, value bigint,
                                         PRIMARY KEY (meter, ts))
    WITH (event_time = 'ts', partitions = 10, lateness = '{LATENESS_MS} milliseconds',
          feed_timeout = '{FEED_TIMEOUT_S} seconds', allowed_lateness = '{ALLOWED_LATENESS_MS} ms')"""
CREATE_SOURCE = """
    CREATE MATERIALIZED VIEW IF NOT EXISTS each_record WITH (retention = '1 year') AS
    SELECT window_start, site, meter, max(value) AS value
    FROM TUMBLE(readings, ts, INTERVAL '1 second') GROUP BY window_start, site, meter, ts"""


def create_view(view: View) -> str:
    aggregates = ", ".join(f"{call} AS {name}" for name, call in AGGREGATES.items())
    top = f"ORDER BY total DESC LIMIT {view.top}" if view.top else ""
    options = "WITH (retention = '1 year')" if view.is_rollup else ""
    source = "each_record, window_start" if view.is_stacked else "readings, ts"
    return f"""
        CREATE MATERIALIZED VIEW IF NOT EXISTS {view.name} {options} AS
        SELECT window_start, window_end, {view.group} AS member, {aggregates}
        FROM HOP({source}, INTERVAL '{view.slide} milliseconds', INTERVAL '{view.size} milliseconds')
        WHERE value >= {view.least_value} GROUP BY window_start, window_end, {view.group} {top}"""


def aggregate(records: Sequence[Record]) -> list[Any]:
    """AGGREGATES, of a group that is not empty."""
    values = [record.value for record in records]
    return [len(values), sum(values), min(values), len({record.meter for record in records}),
            math.fsum(value / 7 for value in values)]

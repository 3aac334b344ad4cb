"""Windows that follow a zone's calendar: as views, ad hoc and for subscribers, against Python's zoneinfo."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from typing import Any
from zoneinfo import ZoneInfo

from harness.cluster import Cluster
from harness.meters import Meters, next_with, subscribe

BERLIN = ZoneInfo("Europe/Berlin")
# A reading every 50 minutes, through three changes of the clocks.
TIMES = [datetime(2025, 2, 20, tzinfo=timezone.utc) + n * timedelta(minutes=50) for n in range(12_000)]


@dataclass
class Kind:
    call: str
    start: Callable[[int], datetime]   # Of each window in turn, from well before the first reading.
    slides: int = 1

    def counts(self) -> list[tuple[Any, ...]]:
        """Of the windows that the last reading closes."""
        edges: list[datetime] = []
        while not edges or edges[-1] <= TIMES[-1]:
            edges.append(self.start(len(edges)).astimezone(timezone.utc))
        windows = [(start, end, sum(start <= time < end for time in TIMES))
                   for start, end in zip(edges, edges[self.slides:-1])]
        return [window for window in windows if window[2]]


def month(number: int, hour: int = 0) -> datetime:
    return datetime(2024 + number // 12, number % 12 + 1, 1, hour, tzinfo=BERLIN)


MONDAY = datetime(2025, 1, 6, tzinfo=BERLIN)
ZONE = "zone => 'Europe/Berlin'"
KINDS = {
    "months": Kind(f"TUMBLE({{table}}, ts, '1 month', {ZONE})", month),
    "gas_months": Kind(f"TUMBLE({{table}}, ts, '1 month', INTERVAL '5 hours', {ZONE})",
                       lambda n: month(n, 5)),
    "last_quarter": Kind(f"HOP({{table}}, ts, '1 month', '3 months', {ZONE})", month, 3),
    "years_from_april": Kind(f"TUMBLE({{table}}, ts, '1 year', INTERVAL '3 months', {ZONE})",
                             lambda n: month(12 * n + 3)),
    "weeks": Kind(f"TUMBLE({{table}}, ts, '1 week', {ZONE})", lambda n: MONDAY + timedelta(weeks=n)),
    "gas_days": Kind(f"TUMBLE({{table}}, ts, '1 day', {ZONE}, \"offset\" => '5 hours')",
                     lambda n: MONDAY + timedelta(days=n, hours=5)),
    "last_week": Kind(f"HOP({{table}}, ts, '1 day', '7 days', {ZONE})",
                      lambda n: MONDAY + timedelta(days=n), 7),
    "utc_from_five": Kind("HOP({table}, ts, '1 day', '2 days', INTERVAL '-19 hours')",
                          lambda n: datetime(2025, 1, 1, 5, tzinfo=timezone.utc) + timedelta(days=n), 2),
}


def test_calendar_windows_are_right_while_a_node_fails(cluster: Cluster) -> None:
    meters = Meters(cluster[0], view=False)
    queries = {name: f"""SELECT window_start, window_end, count(*) AS n
                         FROM {kind.call.format(table=meters.table)} GROUP BY 1, 2"""
               for name, kind in KINDS.items()}
    for name, query in queries.items():
        cluster[0].sql(f"CREATE MATERIALIZED VIEW {name} AS {query}")
    expected = {name: kind.counts() for name, kind in KINDS.items()}

    with subscribe(cluster[1], view=list(KINDS), emit="final", since="2024-01-01") as messages:
        for first in range(0, len(TIMES), 3000):
            if first == 6000:
                cluster[2].kill()
            times = [time.isoformat() for time in TIMES[first:first + 3000]]
            meters.save(*({"meter": n % 7, "ts": time} for n, time in enumerate(times)), progress=times[-1])
        published: dict[str, list[tuple[Any, ...]]] = {name: [] for name in KINDS}
        for _ in range(sum(map(len, expected.values()))):
            final = next_with(messages, type="window")
            [row] = final["rows"]
            edges = map(datetime.fromisoformat, (row["window_start"], row["window_end"]))
            published[final["view"]].append((*edges, row["n"]))
    assert published == expected

    for name, query in queries.items():
        for source in name, f"({query}) AS ad_hoc":
            assert cluster[1].sql(f"""SELECT window_start, window_end, n FROM {source}
                                      WHERE window_end <= '{TIMES[-1]}' ORDER BY 1""") == expected[name]

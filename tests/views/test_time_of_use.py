"""Bills under tariffs that go by the local time of day, on the days when the clocks change."""

from collections import Counter
from datetime import datetime, time, timedelta, timezone
from zoneinfo import ZoneInfo

from harness.cluster import Cluster, eventually

BERLIN = ZoneInfo("Europe/Berlin")
LOCAL = "(r.ts AT TIME ZONE 'Europe/Berlin')::time"
DAYS = "TUMBLE(readings, ts, '1 day', zone => 'Europe/Berlin') r"
STARTS = [datetime(2025, 3, 29, 12, tzinfo=timezone.utc), datetime(2025, 10, 25, 12, tzinfo=timezone.utc)]
READINGS = [(meter, start + timedelta(minutes=15 * step), 1 + step % 7)
            for meter in (1, 2) for start in STARTS for step in range(200)]


def expected(peaks: dict[int, tuple[time, time]]) -> dict[tuple[object, ...], int]:
    """The use of each local day and meter, in and out of that meter's peak."""
    use: Counter[tuple[object, ...]] = Counter()
    for meter, instant, kwh in READINGS:
        local, (starts, ends) = instant.astimezone(BERLIN), peaks[meter]
        use[local.date(), meter, starts <= local.time() <= ends] += kwh
    return use


def test_views_price_each_reading_by_its_local_time(shared_cluster: Cluster) -> None:
    node = shared_cluster[0]
    node.sql(f"""
        CREATE TABLE readings (meter int, ts timestamptz, kwh int, PRIMARY KEY (meter, ts))
          WITH (event_time = 'ts', partitions = 3);
        CREATE TABLE peaks (meter int, since timestamptz, starts time, ends time, PRIMARY KEY (meter, since))
          WITH (valid_from = 'since');
        CREATE TABLE bands (meter int, starts time, ends time, is_peak boolean, PRIMARY KEY (meter, starts));
        INSERT INTO peaks VALUES (1, '2020-01-01Z', '02:00', '02:59:59'),
                                 (2, '2020-01-01Z', '17:00', '20:00');
        INSERT INTO bands SELECT meter, starts, ends, true FROM peaks
          UNION ALL SELECT meter, time '00:00', starts - interval '1 second', false FROM peaks
          UNION ALL SELECT meter, ends + interval '1 second', time '24:00', false FROM peaks;

        CREATE MATERIALIZED VIEW by_key AS
          SELECT window_start, r.meter, {LOCAL} BETWEEN t.starts AND t.ends AS is_peak, sum(kwh) AS kwh
          FROM {DAYS} JOIN AS_OF(peaks, r.ts) t USING (meter) GROUP BY 1, 2, 3;
        CREATE MATERIALIZED VIEW by_join AS
          SELECT window_start, r.meter, true AS is_peak, sum(kwh) AS kwh
          FROM {DAYS} JOIN AS_OF(peaks, r.ts) t ON t.meter = r.meter AND {LOCAL} BETWEEN t.starts AND t.ends
          GROUP BY 1, 2;
        CREATE VIEW by_band AS
          SELECT window_start, r.meter, is_peak, sum(kwh) AS kwh
          FROM {DAYS} JOIN bands t ON t.meter = r.meter AND {LOCAL} BETWEEN t.starts AND t.ends
          GROUP BY 1, 2, 3""")
    with node.connect() as session:
        session.cursor().executemany("INSERT INTO readings VALUES (%s, %s, %s)", READINGS)
    node.sql("CALL seal('readings', '2025-11-01Z')")

    def read(view: str) -> dict[tuple[object, ...], int]:
        rows = node.sql(f"SELECT window_start, meter, is_peak, kwh FROM {view}")
        return {(start.astimezone(BERLIN).date(), meter, is_peak): kwh for start, meter, is_peak, kwh in rows}

    def check_views(use: dict[tuple[object, ...], int]) -> None:
        assert read("by_key") == use
        assert read("by_join") == {key: kwh for key, kwh in use.items() if key[2]}

    peaks = {1: (time(2), time(2, 59, 59)), 2: (time(17), time(20))}
    eventually(lambda: node.sql("SELECT 1 FROM by_key WHERE window_status = 'final'"))
    check_views(expected(peaks))
    assert read("by_band") == expected(peaks)

    node.sql("UPDATE peaks SET ends = ends + interval '90 minutes' WHERE meter = 2")
    check_views(expected(peaks | {2: (time(17), time(21, 30))}))

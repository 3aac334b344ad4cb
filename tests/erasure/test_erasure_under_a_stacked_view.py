"""A view on a view, whose history is being read while a key is erased."""

from harness.cluster import Cluster
from harness.known import known_issue, where_it_shows

TRIES = 5


@known_issue("stacked-erasure: a final joins source windows from before an erasure with some from after it")
def test_a_final_has_all_of_a_keys_erasure_or_none(cluster: Cluster) -> None:
    """The subscriber stalls, since its history is more than the buffers on the way hold."""
    node = cluster[0]
    node.sql("""CREATE TABLE t (m int, ts timestamptz, PRIMARY KEY (m, ts))
                WITH (event_time = ts, partitions = 2)""")
    node.sql("""INSERT INTO t SELECT m, timestamptz '2025-01-01Z' + g * interval '1 minute'
                FROM generate_series(1, 200) m, generate_series(0, 2879) g""")
    node.sql("CALL seal('t', '2025-01-03Z')")
    node.sql("""CREATE MATERIALIZED VIEW minutes AS SELECT window_start, m
                FROM TUMBLE(t, ts, '1 minute') GROUP BY 1, 2;
                CREATE MATERIALIZED VIEW hours AS SELECT window_end, m, count(*) AS n
                FROM HOP(minutes, window_start, '1 minute', '1 hour') GROUP BY 1, 2""")
    for meter in range(1, TRIES + 1):
        with node.connect() as reader:
            reader.execute("""DECLARE news CURSOR FOR SELECT m, n, window_end = '2025-01-03Z'
                              FROM subscribe('hours', emit => 'final', since => '2025-01-01 01:00Z')""")
            rows = reader.execute("FETCH news").fetchall()
            node.sql(f"""CALL erase('t', '{{"m": {meter}}}')""")
            while not any(is_last for *_, is_last in rows[-100:]):
                rows += reader.execute("FETCH 100 FROM news").fetchall()
        with where_it_shows():
            assert {n for m, n, _ in rows if m == meter} <= {60}

"""In SQL a row of NULLs says that a window is empty, so no window that has rows may end in one."""

from harness.cluster import Cluster, eventually

PAGE_ROWS = 2 ** 14


def test_a_saved_window_whose_last_page_is_erased_ends_with_a_row(cluster: Cluster) -> None:
    node, kept = cluster[0], 2 * PAGE_ROWS
    node.sql("""CREATE TABLE r (meter int, ts timestamptz, kwh int, PRIMARY KEY (meter, ts))
                WITH (event_time = ts, partitions = 2);
                CREATE MATERIALIZED VIEW daily WITH (retention = '50 years') AS
                SELECT window_end, meter, sum(kwh) AS kwh FROM TUMBLE(r, ts, '1 day') GROUP BY 1, 2""")
    node.sql(f"INSERT INTO r SELECT g, '2026-01-01 10:00Z', 1 FROM generate_series(1, {kept + 1}) g")
    node.sql("CALL seal('r', '2026-01-05Z')")
    eventually(lambda: node.sql("SELECT 1 FROM millrace.views WHERE saved_through >= '2026-01-02Z'"))
    node.sql(f"""CALL erase('r', '{{"meter": {kept + 1}}}')""")
    rows = node.sql(f"""SELECT meter, cursor IS NOT NULL
                        FROM subscribe('daily', emit => 'final', since => '2026-01-01Z') LIMIT {kept}""")
    assert [meter for meter, _ in rows] == [*range(1, kept + 1)]
    assert [meter for meter, has_cursor in rows if has_cursor] == [kept]

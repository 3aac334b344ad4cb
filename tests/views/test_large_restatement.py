"""A restatement reads its late records a piece at a time."""

from harness.cluster import Cluster


def test_the_first_to_arrive_wins_across_pieces(cluster: Cluster) -> None:
    node = cluster[0]
    node.sql("""CREATE TABLE t (id int, ts timestamptz, round int, note text, PRIMARY KEY (id, ts))
                WITH (event_time = 'ts', partitions = 1, allowed_lateness = '0')""")
    node.sql("CALL seal('t', '2026-01-05 11:00Z')")
    for number, ids in enumerate(["1, 150000", "100001, 200000"]):
        node.sql(f"""SET millrace.on_error = 'aside'; INSERT INTO t SELECT g, '2026-01-05 10:00Z', {number},
                     'note ' || g FROM generate_series({ids}) g""")
    node.sql("CALL restate('t', '2026-01-05 10:00Z', '2026-01-05 11:00Z')")
    assert node.sql("SELECT round, count(*), min(id), max(id) FROM t GROUP BY 1 ORDER BY 1") == [
        (0, 150000, 1, 150000), (1, 50000, 150001, 200000)]
    assert node.sql("SELECT aside_reason, count(*) FROM t_aside GROUP BY 1") == [("conflict", 50000)]

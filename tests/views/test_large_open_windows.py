"""An open window that is too large to be sent at once."""

from collections.abc import Callable

from harness.cluster import Cluster, eventually
from harness.meters import Meters, at


def test_a_cursor_outlasts_the_merger_of_its_first_rows(make_cluster: Callable[..., Cluster]) -> None:
    cluster, count = make_cluster(3, arguments=("--memory", "512MiB")), 200_000
    cluster.form()
    meters = Meters(cluster[0], view=False)
    meters.node.sql(f"""CREATE MATERIALIZED VIEW {meters.view} AS
                        SELECT window_end, meter, repeat('x', 300) || count(*) AS note
                        FROM TUMBLE({meters.table}, ts, '1 minute') GROUP BY 1, 2""")
    meters.node.sql(f"INSERT INTO {meters.table} SELECT g, '{at(30)}' FROM generate_series(1, {count}) g")
    meters.await_watermark(at(25))
    [(address,), *_] = eventually(lambda: meters.node.sql(
        f"SELECT merger FROM millrace.shards WHERE table_name = '{meters.table}' AND merger IS NOT NULL"))
    merger = next(node for node in cluster.nodes if node.address == address)
    reader = next(node for node in cluster.nodes if node is not merger)
    with reader.connect() as connection, connection.transaction():
        connection.execute(f"DECLARE c CURSOR FOR SELECT meter, length(note) FROM {meters.view}".encode())
        rows = connection.execute("FETCH 1 FROM c").fetchall()
        merger.kill()
        rows += connection.execute("FETCH ALL FROM c").fetchall()
    assert sorted(rows) == [(meter, 301) for meter in range(1, count + 1)]

"""Three nodes' data directories, with what 0.2.0 or 0.3.0 stored and later releases read otherwise.

Run with MILLRACE_BIN set to either program, this file writes its archives in tests/stored/struck/.
"""

import tempfile
from contextlib import closing
from pathlib import Path

import stored_cluster
from harness.cluster import Node, eventually, millrace
from stored_cluster import ADMIN, START

ARCHIVES = stored_cluster.ARCHIVES / "struck"
NODE_PORTS = [21987, 21988, 21989]
FINAL = "SELECT printed FROM zeros WHERE window_status = 'final'"
ZERO = " 0"


def print_a_negative_zero(node: Node) -> None:
    for statement in ("""CREATE MATERIALIZED VIEW zeros AS SELECT window_end, to_char(max(x), '9') AS printed
                         FROM TUMBLE(t, ts, INTERVAL '1 minute') GROUP BY window_start, window_end""",
                      f"INSERT INTO t VALUES ('{START}', '-0')", "CALL seal('t', '2024-01-02')"):
        node.sql(statement, **ADMIN)
    assert eventually(lambda: node.sql(FINAL, **ADMIN)) == [(ZERO,)]


def drop_an_owner(node: Node) -> None:
    node.sql("CREATE USER bob PASSWORD 'his'; GRANT SELECT ON t TO bob", **ADMIN)
    node.sql("CREATE VIEW his AS TABLE t", user="bob", password="his")
    node.sql("CREATE USER ann PASSWORD 'hers'; GRANT SELECT ON his TO ann; DROP USER bob", **ADMIN)


def main() -> None:
    with (tempfile.TemporaryDirectory() as directory,
          closing(stored_cluster.cluster_in(Path(directory), NODE_PORTS)) as cluster):
        cluster.form()
        cluster[0].sql("""CREATE TABLE t (ts timestamptz PRIMARY KEY, x float8)
                          WITH (event_time = 'ts', partitions = 1)""")
        cluster[0].sql("CREATE USER root PASSWORD 'his'")
        if millrace("--version").stdout.split()[1] == "0.2.0":
            print_a_negative_zero(cluster[0])
        else:
            drop_an_owner(cluster[0])
        stored_cluster.kill_and_pack(cluster, ARCHIVES)


if __name__ == "__main__":
    main()
